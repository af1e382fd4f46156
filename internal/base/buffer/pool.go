package buffer

import (
	"sync"
	"weak"
)

// maxPerProcessorBytes is the largest capacity that is kept in a sync.Pool. That holds one
// item per processor out of the others' reach, which for whole stripes adds up to hundreds of MiB.
const maxPerProcessorBytes = 4 << 20

var (
	smallPools [classCount]sync.Pool
	largePools [classCount]sharedPool
)

type pool interface {
	Get() any
	Put(item any)
}

func selectPool(classIndex, capacity int) pool {
	if capacity <= maxPerProcessorBytes {
		return &smallPools[classIndex]
	}
	return &largePools[classIndex]
}

// sharedPool is one stack for all processors. The garbage collector frees its idle buffers.
type sharedPool struct {
	mutex sync.Mutex
	idle  []weak.Pointer[Buffer]
}

func (p *sharedPool) Get() any {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.idle) > 0 {
		b := p.idle[len(p.idle)-1].Value()
		p.idle = p.idle[:len(p.idle)-1]
		if b != nil {
			return b
		}
	}
	return nil
}

func (p *sharedPool) Put(item any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, weak.Make(item.(*Buffer)))
}
