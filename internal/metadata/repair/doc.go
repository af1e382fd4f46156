// Package repair keeps the stripes of the shards that a metadata server leads complete and balanced.
//
// It decides what to move, and storage servers move the bytes. Every move has the same three steps: plan a
// ReplaceFragments command, have a storage server stage the fragments under a new attempt ID, and propose the command.
// docs/internals/repair.md has the operator's view.
//
// # Terms
//
//   - A count scans the stripes of the unhealthy and suspect disks, and reports how many are degraded.
//   - A round rebuilds or moves the fragments that a count found, fewest survivors first and drains last.
//   - An audit checks that a disk has the fragments that the shard references. A disk that lacks some is suspect.
//   - A search lists disks for copies of unavailable fragments, by checksum, and for rewritten stripes.
//     Adoption makes the shard reference them in place, and copies them only if that is impossible.
//   - Rebalancing levels the disks of one class. Demotion moves the oldest stripes from flash to hard disks.
//   - A rewrite copies a pack's live bytes into a new stripe, and proposes ReplaceStripe. Compaction is the rewrite of
//     a pack with dead bytes, and re-coding that of a pack whose bucket has another coding.
//
// # Ownership
//
// A Service belongs to one metadata server. It holds what the shards share: the limits on scans, searches and
// rebuilds, the disks that have refused a fragment, and the topology, an immutable summary of the cluster map.
//
// A leader belongs to one term of one shard, and its context ends with that term. Its state is in memory and bounded by
// the number of disks. The next leader derives it again from the map, the index by disk and the recorded audits.
//
// # Goroutines
//
// Per Service:
//
//	runSupervisor      the only writer of Service.topology and Service.leaders; starts and cancels leaders
//	runReports         verifies the fragments that readers and scrubbers report
//	runRebalancer      visits each leader once per repair_delay; owns leader.rebalanceBackoff
//	runDemoter         batches the moves of all leaders by target; owns each demotionProgress
//	runIndexCompactor  merges the sparse rows of each leader's index by disk
//
// Per leader:
//
//	runCounts          fences disks, counts, and schedules the next round; woken by countSignal
//	runRounds          runs the scheduled round, and a search before it if one is due; woken by roundSignal
//	runPromptAudits    audits the recent fragments of reopened disks; woken by auditSignal
//	runIndexer         adds aged attempts to the index by disk
//	runRewrites        one compacts the packs with aborted files, one the others that are due, and one re-codes
//	                   packs and owns leader.recodeProgress
//
// Counts and rounds are separate because a round can take days, and the report must follow a failure within one scan.
// A count that finds more urgent stripes cancels the round's scan. Rebuilds that have started run until the term ends.
//
// Service.workers counts these goroutines, and the RPC handlers that read the database (see serveRequest). Each of
// them waits for the goroutines that it starts, so nothing uses the database after Close.
//
// # Lock order
//
// No mutex of this package is held while another of them is acquired, or across an RPC or a proposal. Code that
// visits the leaders copies them with listLeaders, and so releases Service.mutex before it takes a leader.mutex.
// Host.GetStatus and Options.GetShard are called under Service.mutex, so they must not call into this package.
//
// Of the semaphores, searchSlots is acquired first, and then rewriteSlots. scanSlots is held only while one page is
// read, rebuildSlots for one move or rewrite, abortedPackSlots for one rewrite, and adoptionSlots for one adoption.
// The holder of one of those, or of digestSlots, acquires no other.
//
// # Invariants
//
//  1. Repair deletes nothing. The shard retires a replaced fragment and queues its delete after the read lease.
//     Fragments that were staged and not committed are collected like those of an aborted put.
//  2. A stale plan is harmless. The shard applies it only to the stripe that it expects, and fences its attempt like
//     that of a put. So a deposed leader or a duplicate move costs only work.
//  3. A count fences before it scans. A commit that names a draining disk, or that was checked before a relabeling or
//     a replacement, is either visible to the scan or refused.
//  4. A count confirms its leadership after it scans, so its result never comes from a removed replica's empty rows.
//  5. A report says when it may be too low: IsCountIncomplete is set from an election or a change of a disk's health
//     until a later count has ended, and from a disk's reopening until its first audit. It also identifies the map that
//     it was counted with.
//
// The last three matter for safety: the control group removes drained disks, and resumes the reclamation on returned
// ones, from these reports.
package repair
