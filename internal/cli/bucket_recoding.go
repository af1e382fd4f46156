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

// codingValue is a pflag.Value of the form K+M.
type codingValue struct{ dataCount, parityCount *uint32 }

func (v codingValue) Type() string   { return "K+M" }
func (v codingValue) String() string { return fmt.Sprintf("%d+%d", *v.dataCount, *v.parityCount) }

func (v codingValue) Set(text string) error {
	dataText, parityText, _ := strings.Cut(text, "+")
	dataCount, dataErr := strconv.ParseUint(dataText, 10, 32)
	parityCount, parityErr := strconv.ParseUint(parityText, 10, 32)
	if (dataErr != nil) || (parityErr != nil) || (dataCount == 0) {
		return errors.New("expected data and parity fragments such as 20+4")
	}
	*v.dataCount = uint32(dataCount)
	*v.parityCount = uint32(parityCount)
	return nil
}

func addRecodingFlags(command *cobra.Command, update *client.BucketUpdate) {
	usage := "re-code the objects in the background to `K+M`, such as 20+4; default selects the cluster's coding"
	command.Flags().Func(codingFlag, usage, func(text string) error {
		update.Coding = &client.Coding{}
		if text == defaultCodingName {
			return nil
		}
		err := codingValue{&update.Coding.DataFragments, &update.Coding.ParityFragments}.Set(text)
		if err != nil {
			return fmt.Errorf("%w, or default", err)
		}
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
