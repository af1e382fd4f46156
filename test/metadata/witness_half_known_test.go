//go:build known

package metadata_test

import (
	"errors"
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func (f *fixture) requireKnownOutage() {
	time.Sleep(time.Minute)
	_, err := f.readObject(f.t.Context(), "key-0")
	testutil.RequireKnownIssue(f.t, errors.Is(err, client.ErrUnavailable), "a get fails with m storage servers down")
}

// The members that are down may have the only record that a restarted metadata server has an old disk.
func TestKnownIssueHalfOfTheWitnessesVerifiesNoMetadataServer(t *testing.T) {
	runSimulation(t, useCoding(2, 2), func(_ *testing.T, f *fixture) {
		f.putObjects()
		powerOffNodes(f.listWitnessNodes()[:2])
		powerOffNodes(f.listMetadataNodes())
		f.startNodes(f.listMetadataNodes()[1:]...)
		f.requireKnownOutage()
	})
}

func TestKnownIssueMinorityOfTheWitnessesServesNothing(t *testing.T) {
	runSimulation(t, useCoding(1, 2), func(_ *testing.T, f *fixture) {
		f.putObjects()
		powerOffNodes(f.listWitnessNodes()[:2])
		f.requireKnownOutage()
	})
}
