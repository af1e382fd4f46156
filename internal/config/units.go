package config

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Duration is written with a unit, such as "5m". It is a struct so that a bare
// TOML integer is refused instead of being read as nanoseconds.
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	if err != nil || d.Duration < 0 {
		return fmt.Errorf("invalid duration %q, expected a value such as \"90s\", \"5m\" or \"24h\"", text)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// ByteCount is written as an integer, or with a unit, such as "32 KiB". It is also a command-line flag value.
type ByteCount uint64

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *ByteCount) UnmarshalText(text []byte) error { return b.Set(string(text)) }

// Set parses text.
func (b *ByteCount) Set(text string) error {
	// ParseBytes drops every comma, also a decimal one.
	if strings.Contains(text, ",") {
		return fmt.Errorf("invalid size %q, expected no comma, as in \"1.5 MiB\" or \"1500 KiB\"", text)
	}
	count, err := humanize.ParseBytes(text)
	if err != nil {
		return fmt.Errorf("invalid size %q, expected a value such as 4096 or \"32 KiB\"", text)
	}
	*b = ByteCount(count)
	return nil
}

// String is exact, so that Set reverses it.
func (b *ByteCount) String() string { return strconv.FormatUint(uint64(*b), 10) }

// Type names the value in flag usage.
func (b *ByteCount) Type() string { return "size" }
