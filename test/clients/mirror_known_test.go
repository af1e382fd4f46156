//go:build clients && known

package clients

import (
	"testing"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueSweepMissesKeyThatMinIOHides(t *testing.T) {
	m := startMinIOTarget(t)
	m.putNatively("", files{"a": []byte("1")})
	m.runMirror(0)
	m.putNatively("", files{"a/b": []byte("2")})
	m.runMirror(0)
	m.cluster.RunSuccessfully("rm", m.bucket+"/a/b")
	m.mirrorDeletes()
	output := m.mc.execute([]string{"cat", m.getPath("a/b")})
	testutil.RequireKnownIssue(t, output.Stdout == "2", "the copy of a deleted key stays")
}
