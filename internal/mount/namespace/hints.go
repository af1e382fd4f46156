package namespace

import (
	"sync"
	"time"
)

const (
	// A hint lasts for one to two hintPeriods, and less once maxHintCount others have followed it.
	hintPeriod   = 30 * time.Second
	maxHintCount = 1 << 20
)

// hintTable is a bounded map whose entries expire. Its hints spare listings, which ask every metadata server.
type hintTable[Value any] struct {
	mutex             sync.Mutex
	current, previous map[string]Value
	// startedAt is when current was empty.
	startedAt time.Time
}

// expireHints requires the mutex.
func (t *hintTable[Value]) expireHints() {
	age := time.Since(t.startedAt)
	if (age < hintPeriod) && (len(t.current) < maxHintCount) {
		return
	}
	t.previous = t.current
	if age >= 2*hintPeriod {
		t.previous = nil
	}
	t.current = map[string]Value{}
	t.startedAt = time.Now()
}

func (t *hintTable[Value]) setHint(key string, value Value) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expireHints()
	t.current[key] = value
}

// getHint returns the zero value for an unknown key.
func (t *hintTable[Value]) getHint(key string) Value {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expireHints()
	value, isFound := t.current[key]
	if !isFound {
		value = t.previous[key]
	}
	return value
}
