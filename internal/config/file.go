// Package config defines the TOML files of clients and nodes.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
)

const maxFileBytes = 16 << 20

// ReadFile decodes a TOML file into target and refuses unknown keys. Its errors
// never quote the file's lines, which may hold secrets.
func ReadFile(path string, target any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(
		transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxFileBytes+1,
	))
	if err != nil {
		return err
	}
	if len(text) > maxFileBytes {
		return fmt.Errorf("%s: the file exceeds the limit of %d bytes", path, maxFileBytes)
	}
	// The decoder keeps a CR in a multi-line string, such as a certificate. TOML allows this normalization.
	text = bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n"))
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	unknown, ok := errors.AsType[*toml.StrictMissingError](err)
	if ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	invalid, ok := errors.AsType[*toml.DecodeError](err)
	if ok {
		line, column := invalid.Position()
		return fmt.Errorf("%s:%d:%d: %w", path, line, column, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteFile atomically writes value as a TOML file that only its owner can read.
func WriteFile(path string, value any) error {
	text, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return localfile.WritePrivateFile(path, text)
}
