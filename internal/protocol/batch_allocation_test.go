package protocol

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSelectMembersAllocatesNothingForEachMember(t *testing.T) {
	pack, deletion := &CommitPack{}, &DeleteBatch{}
	for index := range 100 {
		pack.Members = append(pack.Members, &PackMember{Key: fmt.Sprint(index)})
		deletion.Members = append(deletion.Members, &DeleteMember{Key: fmt.Sprint(index)})
	}
	for _, command := range []*Command{
		{Operation: &Command_CommitPack{CommitPack: pack}}, {Operation: &Command_DeleteBatch{DeleteBatch: deletion}},
	} {
		keys := make([]string, command.CountMembers())
		allocationCount := testing.AllocsPerRun(10, func() {
			for index := range command.SelectMembers() {
				keys[index] = command.Key
			}
		})
		require.Less(t, allocationCount, 10.0)
		for index, key := range keys {
			require.Equal(t, command.GetMemberKey(index), key)
		}
	}
}
