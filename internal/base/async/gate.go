package async

import "sync"

// Gate is a WaitGroup that admits work from outside until it is closed. Its zero value is open.
// Admitted work may start more with Go, also after Close.
type Gate struct {
	sync.WaitGroup
	// mutex orders each admission before Close, and so before Wait.
	mutex    sync.RWMutex
	isClosed bool
}

// TryEnter reports whether the gate is open. If so, the caller must call Done.
func (g *Gate) TryEnter() bool {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if g.isClosed {
		return false
	}
	g.Add(1)
	return true
}

// Close makes every later TryEnter fail. It does not wait.
func (g *Gate) Close() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isClosed = true
}
