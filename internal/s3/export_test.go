package s3

import (
	"net/http"
	"sync/atomic"
)

const MaxActiveRequests = maxActiveRequests

func GetActiveCount(handler http.Handler) *atomic.Int64 { return &handler.(*gateway).activeCount }
