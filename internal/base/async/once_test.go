package async

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnceValuesLetsSimulatedTimeAdvance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callCount := 0
		countCalls := OnceValues(func() (int, error) {
			time.Sleep(time.Second)
			callCount++
			return callCount, io.EOF
		})
		var callers sync.WaitGroup
		for range 3 {
			callers.Go(func() {
				count, err := countCalls()
				assert.Equal(t, 1, count)
				assert.ErrorIs(t, err, io.EOF)
			})
		}
		callers.Wait()
	})
}
