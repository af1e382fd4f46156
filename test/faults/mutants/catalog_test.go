package mutants

import "github.com/curlew-genomics/cpstore/test/history"

// substitution replaces the only occurrence of a text in a source file.
type substitution struct{ path, original, replacement string }

type mutant struct {
	name string
	// faultKinds limits the faults to those against which the mechanism protects. Empty means the default mix.
	faultKinds string
	// The flags of TestSimulatedCluster and of `cpfault local` follow the common ones, and override them.
	simulatedFlags, processFlags []string
	// needsManySeeds marks a mutant that most seeds miss.
	needsManySeeds bool
	// needsProcesses marks a mutant whose fault has no effect in simulation.
	needsProcesses bool
	// needsSimulation marks a mutant that short runs of processes miss.
	needsSimulation  bool
	expectedPromises []history.Promise
	// substitutions also disable the assertions that restate the mechanism, so that the checks must find its absence.
	substitutions []substitution
}

var ignoreCommitIndexInVotes = substitution{
	"internal/metadata/multiraft/commit_index.go", "if m.commit > g.peerCommit.index {", "if false {",
}

var skipFileCheck = substitution{
	"internal/base/filesystem/reachable_file.go",
	"FileID, minBytes int64) error {", "FileID, minBytes int64) error { if true { return nil }",
}

var recoveryFlags = []string{"-lease=15s", "-duration=3m"}

var mutants = []mutant{
	{
		name:             "abort-fence",
		faultKinds:       "duplicate",
		expectedPromises: []history.Promise{history.Durability},
		substitutions: []substitution{
			{"internal/metadata/shard/attempt.go", "if !t.isAttemptPending(attemptID) ||", "if false ||"},
			// Several assertions of the shard notice a dead attempt that is accepted.
			{"internal/metadata/shard/assertions.go", "if !condition &&", "if false &&"},
		},
	},
	{
		name:             "read-lease",
		faultKinds:       "duplicate",
		expectedPromises: []history.Promise{history.Retention},
		substitutions: []substitution{
			{
				"internal/metadata/shard/garbage.go",
				"computeGarbageDelayMs() uint64 {", "computeGarbageDelayMs() uint64 { if true { return 0 }",
			},
			// With a delay of 0, the garbage queue's cursor enters the slot that still receives rows.
			{"internal/metadata/shard/assertions.go", "bytes.Compare(position, processed) >= 0", "position != nil"},
		},
	},
	{
		name:             "pack-neighbours",
		faultKinds:       "duplicate",
		simulatedFlags:   []string{"-lease=15s", "-duration=2m"},
		expectedPromises: []history.Promise{history.Durability},
		substitutions: []substitution{
			{"internal/metadata/shard/pack.go", "case len(liveRanges) == 0:", "case true:"},
		},
	},
	{
		name:             "rewritten-offsets",
		faultKinds:       "duplicate",
		simulatedFlags:   []string{"-lease=15s", "-duration=2m"},
		expectedPromises: []history.Promise{history.Integrity},
		substitutions: []substitution{
			{
				"internal/stripe/stripeio/rewrite.go",
				"endOffset := int(position + (end - start))", "position = 0; endOffset := int(end - start)",
			},
		},
	},
	{
		name:             "rewrite-adoption",
		faultKinds:       "recover",
		simulatedFlags:   []string{"-lease=2s", "-duration=3m"},
		needsSimulation:  true,
		expectedPromises: []history.Promise{history.Durability},
		substitutions: []substitution{
			{"internal/metadata/repair/search.go", "s.rewrites.addUnreadablePack(records[index], health)", "_ = index"},
		},
	},
	{
		name:             "retained-reference",
		faultKinds:       "duplicate",
		expectedPromises: []history.Promise{history.Retention, history.Durability},
		substitutions: []substitution{
			{"internal/metadata/shard/garbage.go", "case !isLastReference:", "case !isLastReference && false:"},
			{"internal/metadata/shard/assertions.go", "if !condition &&", "if false &&"},
		},
	},
	{
		name:             "retention-period",
		faultKinds:       "duplicate",
		expectedPromises: []history.Promise{history.Retention},
		substitutions: []substitution{
			{"internal/metadata/shard/retention.go", "FromShardTime(lifetimeMs)", "FromShardTime(lifetimeMs / 2)"},
		},
	},
	{
		name:             "expiry-order",
		faultKinds:       "duplicate",
		expectedPromises: []history.Promise{history.Contract},
		substitutions: []substitution{
			{"internal/cluster/runfence/runfence.go", "if !isReleased {", "if !isReleased && false {"},
		},
	},
	{
		name:             "outcome-record",
		faultKinds:       "lost-replies",
		simulatedFlags:   []string{"-duration=1m"},
		expectedPromises: []history.Promise{history.ExactlyOnce},
		substitutions:    []substitution{{"internal/metadata/shard/outcome.go", "t.setRow(write.key, recorded)", ""}},
	},
	{
		name:             "read-confirmation",
		faultKinds:       "isolate-leader",
		simulatedFlags:   []string{"-duration=4m"},
		expectedPromises: []history.Promise{history.Linearizability},
		substitutions: []substitution{
			{
				"internal/metadata/multiraft/confirmation.go",
				"isConfirmed(batch *readBatch) bool {", "isConfirmed(batch *readBatch) bool { if true { return true }",
			},
		},
	},
	{
		name:             "forwarded-confirmation",
		faultKinds:       "depose-leader",
		simulatedFlags:   []string{"-duration=4m"},
		expectedPromises: []history.Promise{history.Linearizability},
		substitutions: []substitution{{
			"internal/metadata/lookup_call.go", "s.forwarding.receivedBatchCount.Add(1)",
			"if s.host.AllowsProvisionalRead(state.id) { c.readRows(nil); return }",
		}},
	},
	{
		name:             "provisional-confirmation",
		faultKinds:       "isolate-leader",
		simulatedFlags:   []string{"-duration=4m"},
		expectedPromises: []history.Promise{history.Linearizability},
		substitutions:    []substitution{{"internal/metadata/lookup_call.go", "if !c.isProvisional {", "if true {"}},
	},
	{
		name:             "claim-confirmation",
		faultKinds:       "hidden-successor",
		needsManySeeds:   true,
		simulatedFlags:   []string{"-duration=4m"},
		expectedPromises: []history.Promise{history.Linearizability},
		substitutions: []substitution{
			{"internal/cluster/routing/lookup_claim.go", "claim.IsConfirmedBy(replies)", "len(replies) >= 0"},
		},
	},
	{
		name:             "closed-lookup-batch",
		faultKinds:       "hot-key",
		simulatedFlags:   []string{"-duration=0s"},
		expectedPromises: []history.Promise{history.Linearizability},
		// A lookup shares the result of an identical one in the batch that is in flight.
		substitutions: []substitution{
			{"internal/metadata/lookup_forwarding.go", "\tif f.openBatch == nil {\n", `
				isIdentical := func(sent *protocol.ForwardedLookup) bool {
					return sent.Request.EqualVT(request) && (sent.KeyId == call.KeyID())
				}
				if sent := f.awaitedBatch; (sent != nil) && slices.ContainsFunc(sent.lookups, isIdentical) {
					index := slices.IndexFunc(sent.lookups, isIdentical)
					sent.calls = append(sent.calls, forwardedCall{
						call: call, caller: call.GetCaller(request.Caller), lookupIndex: index, startTime: time.Now(),
					})
					return
				}
				if f.openBatch == nil {
				`},
		},
	},
	{
		name:             "fragment-fsync",
		faultKinds:       "total-power-loss",
		simulatedFlags:   []string{"-duration=0s"},
		expectedPromises: []history.Promise{history.Durability},
		substitutions: []substitution{
			{"internal/storage/segment/committer.go", "\t\terr = c.file.SyncData()\n", ""},
		},
	},
	{
		name:             "leader-fsync",
		faultKinds:       "total-power-loss,slow-disk",
		needsManySeeds:   true,
		simulatedFlags:   []string{"-duration=2m"},
		expectedPromises: []history.Promise{history.Linearizability, history.ExactlyOnce, history.Durability},
		// A leader counts its own copy of an entry toward the quorum before that copy is durable.
		substitutions: []substitution{{
			"internal/metadata/multiraft/loop.go", "responses = responses[:lastIndex]",
			"l.releaseWaiter(syncWaiter{group: g, node: g.node, messages: responses[:lastIndex]}); return",
		}},
	},
	{
		name:             "checksum-verification",
		faultKinds:       "flipped-bits",
		simulatedFlags:   []string{"-duration=4m"},
		expectedPromises: []history.Promise{history.Integrity},
		// The tags and the checksum of the whole object go too, so that only the harness's own comparison can notice.
		substitutions: []substitution{
			{
				"internal/stripe/stripeio/verify.go",
				"table, data []byte) error {", "table, data []byte) error { if true { return nil }",
			},
			tagCheckRemoval,
			{
				"internal/client/objectio/verify.go",
				"verifyNext(data []byte) error {", "verifyNext(data []byte) error { if true { return nil }",
			},
		},
	},
	{
		name:             "empty-disk-rule",
		faultKinds:       "empty-disk-failover",
		simulatedFlags:   []string{"-duration=0s"},
		expectedPromises: []history.Promise{history.Linearizability, history.ExactlyOnce, history.OneWinner},
		substitutions:    []substitution{ownStoreCheckRemoval, senderStoreCheckRemoval},
	},
	{
		name:             "bucket-incarnations",
		expectedPromises: []history.Promise{history.ExactlyOnce, history.Monotonicity, history.Linearizability},
		substitutions: []substitution{
			{"internal/metadata/control/bucket.go", "(tombstone != nil) && !tombstone.IsIdRetired", "false"},
			{"internal/metadata/shard/outcome.go", "t.checkBucket()\n\t\tif ", "t.checkBucket(); if false && "},
		},
	},
	{
		name:             "invocation-id-trust",
		expectedPromises: []history.Promise{history.ExactlyOnce, history.Linearizability},
		substitutions: []substitution{
			{"internal/gateway/user_agent.go", `return findProduct(userAgent, prefix) != ""`, "return true"},
		},
	},
	{
		name:             "cluster-time",
		expectedPromises: []history.Promise{history.ClockTolerance},
		substitutions:    []substitution{{"internal/cluster/agent/clock.go", "\t\tnow = clusterTime\n", ""}},
	},
	{
		name:             "late-abort",
		faultKinds:       "kill",
		simulatedFlags:   []string{"-duration=0s"},
		needsSimulation:  true,
		expectedPromises: []history.Promise{history.Reclamation},
		substitutions: []substitution{
			{"internal/storage/collector.go", "age >= r.settings.StageTimeout()", "age >= 4*r.settings.StageTimeout()"},
		},
	},
	{
		name:           "collector-capacity",
		faultKinds:     "contention",
		simulatedFlags: []string{"-duration=0s", "-shards=256"},
		// The collector runs 30 times per lease. With a lease of 20 s, even this one keeps up with one machine's load.
		processFlags:     []string{"--duration=0s", "--shards=256", "--workers=2", "--lease=1m"},
		expectedPromises: []history.Promise{history.Reclamation},
		// As in v0.1.0, a failed condition queues no delete, and a round handles and counts an equal share of 2^20
		// fragments for each shard.
		substitutions: []substitution{
			{"internal/metadata/shard/refused.go", "if t.getRevision() < protocol.Revision1 {", "if true {"},
			{
				"internal/storage/collector.go",
				"now := c.store.GetUptime()", "now := c.store.GetUptime(); counts := map[protocol.ShardID]uint32{}",
			},
			{"internal/storage/collector.go", "age := now.Sub(fragment.Since)", `age := now.Sub(fragment.Since)
				shardID := r.getShardID(fragment.ID)
				counts[shardID]++
				if counts[shardID] > (1<<20)/r.settings.ShardCount {
					r.needsRetry[shardID] = true
					continue
				}`},
			{"internal/storage/collector.go", "summary.fragmentCount += uint64(len(page))", `
				summary.fragmentCount += uint64(len(page))
				if view := c.disk.options.Router.View(); view != nil {
					summary.fragmentCount = min(summary.fragmentCount, (1<<20)/uint64(view.Settings().ShardCount))
				}`},
		},
	},
	{
		name:             "disk-index",
		faultKinds:       "duplicate",
		simulatedFlags:   []string{"-duration=1m", "-lease=15s"},
		expectedPromises: []history.Promise{history.Healing},
		// Each batch omits the first entry of each disk.
		substitutions: []substitution{
			{
				"internal/metadata/shard/index_write.go", "diskID, entriesByDisk[diskID])",
				"diskID, entriesByDisk[diskID][1:])",
			},
			{"internal/metadata/shard/index_read.go", "Assert(isMatched ||", "Assert(true ||"},
		},
	},
	{
		name:       "commit-index-in-appends",
		faultKinds: "replica-move",
		// Diverged replicas retransmit continuously, so the final checks of a missed seed could exceed -test.timeout.
		simulatedFlags: []string{
			"-duration=0s", "-shards=48", "-stop-after=durability,linearizability,watch,progress",
		},
		processFlags:     []string{"--duration=0s", "--shards=64", "--workers=2"},
		needsManySeeds:   true,
		expectedPromises: []history.Promise{history.Durability, history.Linearizability},
		substitutions: []substitution{
			// Votes also spread the commit index. Without a lost server, their part protects only against this bug.
			ignoreCommitIndexInVotes,
			// The detection of lost commits suspends the diverged group, mostly before a client can observe the loss.
			{
				"internal/metadata/multiraft/lost_commits.go",
				"contradictsCommits(position logPosition) bool {",
				"contradictsCommits(position logPosition) bool { if true { return false }",
			},
			// So does the comparison of history IDs, which also drops the acknowledgements of a diverged replica.
			{
				"internal/metadata/multiraft/history_conflict.go",
				"hasComparableHistory() bool {", "hasComparableHistory() bool { if true { return false }",
			},
			{
				"internal/metadata/multiraft/commit_index.go",
				"max(leader.appendCommitIndex, g.lastControlEntryIndex)", "leader.appendCommitIndex",
			},
			{"internal/metadata/multiraft/commit_index.go", "if len(changeIndexes) > 1 {", "if false {"},
			{
				"internal/metadata/multiraft/assertions.go",
				"commitIndex >= min(message.GetCommit(), g.lastControlEntryIndex)", "true",
			},
			{"internal/metadata/multiraft/assertions.go", "len(changeIndexes) <= 1", "true"},
		},
	},
	{
		name:             "commit-index-in-votes",
		faultKinds:       "replica-move-loss",
		simulatedFlags:   []string{"-duration=0s", "-shards=48"},
		processFlags:     []string{"--duration=0s", "--shards=64", "--workers=2"},
		needsManySeeds:   true,
		expectedPromises: []history.Promise{history.Progress},
		substitutions:    []substitution{ignoreCommitIndexInVotes},
	},
	{
		name:             "lost-segment-check",
		faultKinds:       "lost-segments",
		simulatedFlags:   []string{"-duration=4m", "-lease=15s"},
		expectedPromises: []history.Promise{history.Durability},
		substitutions:    []substitution{skipFileCheck},
	},
	{
		name:             "copied-file-check",
		faultKinds:       "copied-files",
		simulatedFlags:   []string{"-duration=0s"},
		expectedPromises: []history.Promise{history.Durability},
		substitutions:    []substitution{skipFileCheck},
	},
	{
		name:             "returned-disk-rule",
		faultKinds:       "returned-disks",
		simulatedFlags:   []string{"-duration=4m", "-lease=15s"},
		expectedPromises: []history.Promise{history.Durability},
		substitutions:    []substitution{{"internal/metadata/control/register.go", "disk.IsReturned = true", ""}},
	},
	{
		name:             "log-queue",
		faultKinds:       "blocked-log",
		needsProcesses:   true,
		expectedPromises: []history.Promise{history.Progress},
		substitutions: []substitution{
			{"internal/base/async/logger.go", "slog.New(newHandler(queue))", "slog.New(newHandler(destination))"},
		},
	},
	{
		name:             "watch-scan",
		faultKinds:       "kill",
		simulatedFlags:   []string{"-duration=4m"},
		expectedPromises: []history.Promise{history.Watch},
		// A cursor that precedes the change log resumes from its start. A new watch still scans.
		substitutions: []substitution{
			{"internal/metadata/watch.go", "(position.NextIndex >= window.FirstIndex) && ", ""},
		},
	},
	{
		name:             "watch-commits-only",
		faultKinds:       "delay",
		simulatedFlags:   []string{"-duration=0s"},
		processFlags:     []string{"--duration=0s"},
		expectedPromises: []history.Promise{history.Watch},
		// A put that fails its condition is reported too.
		substitutions: []substitution{
			{"internal/metadata/shard/commit.go", "\t\toutcome.ViolatesImmutability =", `
				commit.Object.Version = t.index
				commit.Object.WriteId = commit.Write.Id
				t.changedKeys = append(t.changedKeys, ChangedKey{
					BucketID: t.command.BucketId, Key: t.command.Key, Version: t.index, Object: commit.Object,
				})
				outcome.ViolatesImmutability =`},
		},
	},
	{
		name:             "inherited-immutability",
		faultKinds:       "delay",
		simulatedFlags:   []string{"-duration=4m"},
		expectedPromises: []history.Promise{history.Immutability},
		substitutions:    []substitution{{"internal/metadata/shard/commit.go", "commit.Object.IsImmutable = true", ""}},
	},
	{
		name:             "witnessed-response",
		faultKinds:       "rollback-failover",
		simulatedFlags:   []string{"-duration=3m"},
		expectedPromises: []history.Promise{history.Durability, history.Monotonicity},
		substitutions:    []substitution{unanimityRemoval},
	},
	{
		name:             "run-intent",
		faultKinds:       "delay",
		simulatedFlags:   []string{"-duration=6m"},
		expectedPromises: []history.Promise{history.Runs},
		substitutions:    []substitution{runFenceMutants["intent-abort"]},
	},
	{
		name:             "recovery-run-check",
		faultKinds:       "recover",
		simulatedFlags:   recoveryFlags,
		needsManySeeds:   true,
		expectedPromises: []history.Promise{history.Runs},
		substitutions: []substitution{
			{"internal/client/runs/run_check.go", "if (err != nil) || (len(missingFiles) == 0) {", "if true {"},
		},
	},
	{
		name:             "recovery-version-gap",
		faultKinds:       "recover",
		simulatedFlags:   recoveryFlags,
		expectedPromises: []history.Promise{history.Linearizability},
		substitutions: []substitution{
			{"internal/metadata/control/recovery.go", "recoveryIndexGap = 1 << 40", "recoveryIndexGap = 2"},
			{"internal/metadata/control/recovery.go", "*maxEntriesPerSecond)", "*0)"},
		},
	},
	{
		name:             "read-audit-sync",
		faultKinds:       "power-loss",
		simulatedFlags:   []string{"-lease=15s", "-duration=2m"},
		needsSimulation:  true,
		expectedPromises: []history.Promise{history.ReadAudit},
		substitutions: []substitution{
			{"internal/metadata/auditlog/log.go", "return w.files.syncFile()", "return nil"},
		},
	},
	{
		name:             "read-audit-batch",
		faultKinds:       "kill",
		simulatedFlags:   []string{"-lease=15s", "-duration=2m"},
		needsSimulation:  true,
		expectedPromises: []history.Promise{history.ReadAudit},
		substitutions: []substitution{
			{"internal/metadata/audit_reads.go", "if !s.auditsReads(request.BucketId) {", "if true {"},
		},
	},
	{
		name:             "recovery-lost-outcome",
		faultKinds:       "recover",
		simulatedFlags:   recoveryFlags,
		expectedPromises: []history.Promise{history.ExactlyOnce},
		substitutions: []substitution{
			{"internal/metadata/shard/recovery.go", "return issuedUnixMs <=", "return false && issuedUnixMs <="},
		},
	},
	{
		name:             "recovery-term-starts",
		faultKinds:       "recover",
		simulatedFlags:   recoveryFlags,
		needsManySeeds:   true,
		expectedPromises: []history.Promise{history.ExactlyOnce},
		substitutions: []substitution{
			{"internal/metadata/multiraft/term_starts.go", "return start.Excl", "return false && start.Excl"},
		},
	},
}
