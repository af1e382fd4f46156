package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIncompleteRecoveryAdvisesNoRemovalDuringTheSearch(t *testing.T) {
	status := &Status{DegradedStripeCount: 1, UnreadableStripeCount: 1}
	require.ErrorContains(t, status.newIncompleteRecoveryError(), "remove the objects")
	status.SearchingShardCount = 2
	require.ErrorContains(t, status.newIncompleteRecoveryError(), "2 shards are still searching")
	require.NotContains(t, status.newIncompleteRecoveryError().Error(), "remove the objects")
}

func TestUnreadableStripesOfAnUnconfirmedRecoveryReferToFsck(t *testing.T) {
	status := &Status{UnreadableStripeCount: 3}
	require.Equal(t, "Data is unreadable: 3 stripes have too few reachable fragments", status.describeUnreadable())
	status.UnconfirmedRecoveryShardCount = 1
	require.Contains(t, status.describeUnreadable(), "Data may be unreadable: 3 stripes")
	require.Contains(t, status.describeUnreadable(), "fsck --list-unreadable")
}
