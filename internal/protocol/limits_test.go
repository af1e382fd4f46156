package protocol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBucketNameHas3To63Characters(t *testing.T) {
	for length, isValid := range map[int]bool{2: false, 3: true, 63: true, 64: false} {
		require.Equal(t, isValid, ValidateBucketName(strings.Repeat("a", length)) == nil, "length %d", length)
	}
}
