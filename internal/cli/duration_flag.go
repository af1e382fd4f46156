package cli

import (
	"errors"
	"time"

	"github.com/xhit/go-str2duration/v2"
)

// longDuration is a duration flag that also takes days and weeks.
type longDuration time.Duration

func (d *longDuration) Type() string { return "duration" }

func (d *longDuration) String() string {
	// pflag omits this default from the help.
	if *d == 0 {
		return "0"
	}
	return time.Duration(*d).String()
}

func (d *longDuration) Set(text string) error {
	parsed, err := str2duration.ParseDuration(text)
	if err != nil {
		return errors.New("expected a duration such as 90s, 12h or 7d")
	}
	*d = longDuration(parsed)
	return nil
}
