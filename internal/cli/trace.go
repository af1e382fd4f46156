package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

// traceState is the --trace flag and the trace of the command's one operation.
type traceState struct {
	isEnabled bool
	trace     client.Trace
}

type stageResult struct {
	Name           string         `json:"name"`
	DurationMs     float64        `json:"duration_ms"`
	Server         string         `json:"server,omitempty"`
	StepCount      int            `json:"step_count"`
	SlowestRequest *requestResult `json:"slowest_request,omitempty"`
}

type requestResult struct {
	LatencyMs  float64 `json:"latency_ms"`
	ConnectMs  float64 `json:"connect_ms"`
	QueueMs    float64 `json:"queue_ms"`
	ServiceMs  float64 `json:"service_ms"`
	IsAnswered bool    `json:"is_answered"`
}

func (s *traceState) addFlag(command *cobra.Command) {
	command.Flags().BoolVar(&s.isEnabled, "trace", false, "print where the time went, by stage and server")
}

func (s *traceState) getClientOptions() []client.Option {
	if !s.isEnabled {
		return nil
	}
	return []client.Option{client.WithTraceHook(func(_ context.Context, trace client.Trace) { s.trace = trace })}
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

func newStageResults(trace client.Trace) []stageResult {
	var results []stageResult
	for _, stage := range trace.Stages {
		result := stageResult{Name: stage.Name, Server: stage.Server, StepCount: stage.StepCount}
		result.DurationMs = convertToMilliseconds(stage.Duration)
		if stage.Server != "" {
			request := stage.SlowestRequest
			result.SlowestRequest = &requestResult{
				LatencyMs:  convertToMilliseconds(request.Latency),
				ConnectMs:  convertToMilliseconds(request.ConnectTime),
				QueueMs:    convertToMilliseconds(request.QueueTime),
				ServiceMs:  convertToMilliseconds(request.ServiceTime),
				IsAnswered: request.IsAnswered,
			}
		}
		results = append(results, result)
	}
	return results
}

// printTrace writes the trace, if there is one, to the standard error, unless a JSON result line includes it.
// A failure to write there must not change the exit code of the operation.
func (a *application) printTrace(hasResultLine bool) {
	trace := a.tracing.trace
	if (len(trace.Stages) == 0) || (a.isJSON && hasResultLine) {
		return
	}
	if a.isJSON {
		_ = json.NewEncoder(a.stderr).Encode(map[string]any{"stages": newStageResults(trace)})
		return
	}
	table := tabwriter.NewWriter(a.stderr, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "STAGE\tSERVER\t       MS\tSTEPS\tSLOWEST REQUEST")
	for _, stage := range trace.Stages {
		request := ""
		if stage.Server != "" {
			request = stage.SlowestRequest.String()
		}
		fmt.Fprintf(table, "%s\t%s\t%9.2f\t%d\t%s\n",
			stage.Name, quoteText(stage.Server), convertToMilliseconds(stage.Duration), stage.StepCount, request)
	}
	fmt.Fprintf(table, "total\t\t%9.2f\n", convertToMilliseconds(trace.Duration))
	_ = table.Flush()
}
