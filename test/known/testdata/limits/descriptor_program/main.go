// Command descriptor_program runs many clients in one process, and prints the results of each phase as JSON.
//
// Usage: descriptor_program CLIENT_COUNT PUTS_PER_SECOND:SECONDS...
package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/client"
)

func main() {
	config, err := client.LoadConfig(os.Getenv("CPSTORE_CONFIG"))
	if err != nil {
		log.Fatal(err)
	}
	clientCount, _ := strconv.Atoi(os.Args[1])
	stores := make([]*client.Client, clientCount)
	for index := range stores {
		stores[index], err = client.New(config)
		if err != nil {
			log.Fatal(err)
		}
	}
	content := make([]byte, 128<<10)
	var phases sync.WaitGroup
	for phaseIndex, phase := range os.Args[2:] {
		var rate, seconds int
		_, _ = fmt.Sscanf(phase, "%d:%d", &rate, &seconds)
		var puts sync.WaitGroup
		var mutex sync.Mutex
		var failureCount int
		var lastError string
		var maxLatency time.Duration
		phaseStartTime := time.Now()
		for index := range rate * seconds {
			time.Sleep(time.Until(phaseStartTime.Add(time.Duration(index) * time.Second / time.Duration(rate))))
			puts.Go(func() {
				startTime := time.Now()
				store := stores[rand.IntN(clientCount)]
				_, err := store.Put(context.Background(), "runs", strconv.Itoa(index), bytes.NewReader(content), client.PutOptions{})
				mutex.Lock()
				defer mutex.Unlock()
				maxLatency = max(maxLatency, time.Since(startTime))
				if err != nil {
					failureCount++
					lastError = err.Error()
				}
			})
		}
		phases.Go(func() {
			puts.Wait()
			fmt.Printf("{\"phase\": %d, \"put_count\": %d, \"failure_count\": %d, \"max_seconds\": %.1f, \"error\": %q}\n",
				phaseIndex, rate*seconds, failureCount, maxLatency.Seconds(), lastError)
		})
	}
	phases.Wait()
}
