package rangeguard

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func newSession(table *Table, id, version uint64) Session {
	return Session{ID: id, Version: version, ContentHash: version, ExpirySeconds: table.GetSeconds() + 1000}
}

// hasSession reports whether the table refuses another content.
func hasSession(table *Table, id uint64) bool {
	_, result := table.Update(newSession(table, id, 99), Rule{})
	return result == Refused
}

func TestSessionBytes(t *testing.T) { require.EqualValues(t, SessionBytes, unsafe.Sizeof(Session{})) }

func TestDelayedUpdateKeepsHigherVersion(t *testing.T) {
	table := NewTable(sessionsPerSet)
	table.Update(newSession(table, 1, 7), openRule)
	stored, _ := table.Update(newSession(table, 1, 6), openRule)
	require.EqualValues(t, 7, stored.ContentHash)
}

func TestOnlyAcceptedUpdatesPostponeExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(sessionsPerSet)
		table.Update(newSession(table, 1, 1), openRule)
		time.Sleep(999 * time.Second)
		table.Update(newSession(table, 1, 1), Rule{})
		time.Sleep(999 * time.Second)
		require.True(t, hasSession(table, 1))
		time.Sleep(time.Second)
		require.False(t, hasSession(table, 1))
		require.Empty(t, slices.Collect(table.ListSessions()))
	})
}

func TestEviction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(sessionsPerSet)
		openSessions := func(firstID uint64, isHighPriority bool) {
			for id := firstID; id < firstID+100; id++ {
				session := newSession(table, id, 1)
				session.IsHighPriority = isHighPriority
				table.Update(session, openRule)
				time.Sleep(time.Second)
				if isHighPriority {
					table.Update(newSession(table, firstID, 1), Rule{})
				}
			}
			require.Len(t, slices.Collect(table.ListSessions()), sessionsPerSet)
		}
		openSessions(100, false)
		openSessions(200, true)
		require.True(t, hasSession(table, 199), "the newest low-priority session")
		require.False(t, hasSession(table, 201), "the least recently used high-priority session")
		openSessions(300, false)
		require.True(t, hasSession(table, 200), "the most recently used high-priority session")
		require.True(t, hasSession(table, 399), "the newest low-priority session")
		require.False(t, hasSession(table, 199), "the least recently used low-priority session")
	})
}

// BenchmarkUpdate opens distinct sessions in a table of the default size.
func BenchmarkUpdate(b *testing.B) {
	table := NewTable(1 << 20)
	for index := uint64(0); b.Loop(); index++ {
		table.Update(newSession(table, index*0x9e3779b97f4a7c15, 1), openRule)
	}
}
