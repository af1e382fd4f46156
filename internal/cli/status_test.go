package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/admin"
)

func TestStatusTextShowsClockSkew(t *testing.T) {
	text := formatStatus(&admin.Status{Nodes: []admin.NodeStatus{
		{Name: "storage-1", State: "active", ClockSkewMs: -120_003},
		{Name: "storage-2", State: "active", ClockSkewMs: admin.MaxNormalClockSkew.Milliseconds()},
	}})
	require.Regexp(t, `storage-1 +active, clock 2m0s behind`, text)
	require.Equal(t, 1, strings.Count(text, "clock"))
}
