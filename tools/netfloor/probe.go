package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/tools/internal/group"
)

const (
	probeRequestCount = 5
	printedLinkCount  = 5
)

// linkResult is the median round trip of a link, or the text of its error.
type linkResult struct {
	RoundTrip time.Duration
	Failure   string
}

// probeLinks serves at addresses[machines.Index], and measures the link to every address.
// The first machine prints the result, and returns an error if a link failed.
func probeLinks(ctx context.Context, machines *group.Group[[]linkResult], addresses []string, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if (machines.Index < 0) || (machines.Index >= len(addresses)) {
		return fmt.Errorf("--index is %d, but --addresses has %d elements", machines.Index, len(addresses))
	}
	machines.Count = len(addresses)
	listener, err := group.ListenForAddress(ctx, addresses[machines.Index])
	if err == nil {
		go serveRequests(ctx, listener, "")
	}
	_, err = machines.NegotiateStartTime(ctx, err)
	if err != nil {
		return err
	}
	links := make([]linkResult, len(addresses))
	var probes errgroup.Group
	probes.SetLimit(dialConcurrency)
	for _, index := range rand.Perm(len(addresses)) {
		probes.Go(func() error {
			links[index] = probeLink(ctx, addresses[index])
			return context.Cause(ctx)
		})
	}
	err = probes.Wait()
	if err != nil {
		return err
	}
	results, err := machines.CollectResults(links)
	if results == nil {
		return err
	}
	return reportLinks(output, addresses, results)
}

func probeLink(ctx context.Context, address string) linkResult {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	target := newPool(address, 1)
	var roundTrips []time.Duration
	for range probeRequestCount {
		startTime := time.Now()
		err := target.sendRequest(ctx, request{bodyBytes: objectBytes / 2, replyBytes: messageBytes})
		if err != nil {
			return linkResult{Failure: err.Error()}
		}
		roundTrips = append(roundTrips, time.Since(startTime))
	}
	return linkResult{RoundTrip: computeMedian(roundTrips)}
}

func computeMedian(durations []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)/2].Round(time.Microsecond)
}

// reportLinks prints the first failed links, and the machines with the highest median round trip from the others.
func reportLinks(output io.Writer, addresses []string, results [][]linkResult) error {
	var failedLinks [][2]int
	var roundTrips []time.Duration
	var indexes []int
	for target := range addresses {
		var incoming []time.Duration
		for source, result := range results {
			link := result[target]
			incoming = append(incoming, link.RoundTrip)
			if link.Failure == "" {
				continue
			}
			failedLinks = append(failedLinks, [2]int{source, target})
			if len(failedLinks) <= printedLinkCount {
				fmt.Fprintf(output, "from %s: %s\n", addresses[source], link.Failure)
			}
		}
		roundTrips = append(roundTrips, computeMedian(incoming))
		indexes = append(indexes, target)
	}
	fmt.Fprintf(output, "%d failed links; median round trip %s; slowest:", len(failedLinks), computeMedian(roundTrips))
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(roundTrips[b], roundTrips[a]) })
	for _, index := range indexes[:min(len(indexes), printedLinkCount)] {
		fmt.Fprintf(output, " %s (%s)", addresses[index], roundTrips[index])
	}
	fmt.Fprintln(output)
	if len(failedLinks) > 0 {
		return fmt.Errorf("links failed; exclude %s", strings.Join(selectExclusions(addresses, failedLinks), ","))
	}
	return nil
}

// selectExclusions returns a greedy vertex cover of failedLinks, which it modifies.
func selectExclusions(addresses []string, failedLinks [][2]int) (excluded []string) {
	for len(failedLinks) > 0 {
		failureCounts := make([]int, len(addresses))
		for _, link := range failedLinks {
			failureCounts[link[0]]++
			failureCounts[link[1]]++
		}
		worst := slices.Index(failureCounts, slices.Max(failureCounts))
		excluded = append(excluded, addresses[worst])
		failedLinks = slices.DeleteFunc(failedLinks, func(link [2]int) bool { return slices.Contains(link[:], worst) })
	}
	return excluded
}
