package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublicAPIIsUpToDate(t *testing.T) {
	expected, err := generateAPI("../../../client")
	require.NoError(t, err)
	actual, err := os.ReadFile("../../../client/api.go")
	require.NoError(t, err)
	require.Equal(t, string(expected), string(actual), "run go generate ./client")
}
