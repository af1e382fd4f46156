package admission

import (
	"context"
	"time"
)

// HasQueueBound is false for a context of WithoutQueueBound.
func HasQueueBound(ctx context.Context) bool { return GetKeyID(ctx) != unboundedKeyID }

// RecordProgress notes that a server works on a step of ctx, so that the operations behind it keep waiting.
func (l *Limiter) RecordProgress(ctx context.Context) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	bound := l.boundsByKey[GetKeyID(ctx)]
	if bound != nil {
		bound.answerTime = time.Now()
	}
}
