package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestOnlyAdministratorsChangeACoding(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		for _, update := range []client.BucketUpdate{{Coding: &client.Coding{}}, {StopsRecoding: true}} {
			err := f.connectWith(f.user).UpdateBucket(f.Context(), "runs", update)
			require.ErrorIs(f, err, client.ErrPermissionDenied)
			require.NoError(f, f.connectWith(f.administrator).UpdateBucket(f.Context(), "runs", update))
		}
	})
}
