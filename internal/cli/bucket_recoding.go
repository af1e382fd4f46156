package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/xhit/go-str2duration/v2"

	"github.com/curlew-genomics/cpstore/client"
)

const (
	codingFlag      = "coding"
	recodeAfterFlag = "recode-after"
	// defaultCodingName stands for the cluster's coding.
	defaultCodingName = "default"
)

func addRecodingFlags(command *cobra.Command, update *client.BucketUpdate) {
	usage := "re-code the objects in the background to `K+M`, such as 20+4; default selects the cluster's coding"
	command.Flags().Func(codingFlag, usage, func(text string) error {
		update.Coding = &client.Coding{}
		if text == defaultCodingName {
			return nil
		}
		dataText, parityText, _ := strings.Cut(text, "+")
		dataCount, dataErr := strconv.ParseUint(dataText, 10, 32)
		parityCount, parityErr := strconv.ParseUint(parityText, 10, 32)
		if (dataErr != nil) || (parityErr != nil) || (dataCount == 0) {
			return errors.New("expected data and parity fragments such as 20+4, or default")
		}
		update.Coding = &client.Coding{DataFragments: uint32(dataCount), ParityFragments: uint32(parityCount)}
		return nil
	})
	usage = "re-code only objects that are `DURATION` old, such as 90d; never ends the re-coding"
	command.Flags().Func(recodeAfterFlag, usage, func(text string) error {
		if text == "never" {
			update.StopsRecoding = true
			return nil
		}
		age, err := str2duration.ParseDuration(text)
		if (err != nil) || (age < 0) {
			return errors.New("expected a duration such as 90d, 12h or 0, or never")
		}
		update.RecodeAfter = &age
		return nil
	})
}

// describeRecoding adds the JSON fields of recoding, which may be nil, to result. It returns the suffix of the line.
func describeRecoding(recoding *client.Recoding, result map[string]any) string {
	if recoding == nil {
		return ""
	}
	coding := defaultCodingName
	if recoding.Coding != (client.Coding{}) {
		coding = fmt.Sprintf("%d+%d", recoding.Coding.DataFragments, recoding.Coding.ParityFragments)
	}
	result["coding"] = coding
	result["recode_after_seconds"] = recoding.After.Seconds()
	return fmt.Sprintf("  (re-codes to %s after %s)", coding, formatRetention(recoding.After))
}
