package gateway_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangeOfNullVersionContinuesPlainHead(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const getNullVersion = "GET /runs/key?versionId=null"
		f.setVersioning("Suspended").requireOK()
		f.overwriteKey()
		for rangeCount := range 3 {
			require.Equal(f, "null", f.send("HEAD /runs/key", nil).requireOK().getVersionID())
			for range rangeCount {
				f.send(getNullVersion, nil, laterRange).requireStatus(http.StatusPartialContent)
			}
			f.overwriteKey()
			f.viaGateway(1).send(getNullVersion, nil, laterRange).requireStatus(http.StatusPreconditionFailed)
		}

		// An open that names the null version takes precedence over an earlier plain one.
		f.send("HEAD /runs/key?versionId=null", nil).requireOK()
		f.send(getNullVersion, nil, laterRange).requireStatus(http.StatusPartialContent)
		f.requireRefusal(laterRange)

		// An open of a later version does not affect a noncurrent null version.
		f.setVersioning("Enabled").requireOK()
		f.overwriteKey()
		for _, reader := range []*fixture{f, f.withUserAgent("new")} {
			reader.send("HEAD /runs/key", nil).requireOK()
			reader.send(getNullVersion, nil, laterRange).requireStatus(http.StatusPartialContent)
		}
	})
}
