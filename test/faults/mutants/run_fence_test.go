package mutants

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	shardFencePath = "internal/metadata/shard/run_fence.go"
	deleterPath    = "internal/cluster/runfence/runfence.go"
	runsDirectory  = "internal/client/runs/"
)

// runFenceMutants each lack one rule of package runfence's protocol.
var runFenceMutants = map[string]substitution{
	"intent-abort":     {shardFencePath, "if hasIntent && !request.KeepsIntent {", "if false {"},
	"intent-keeps-run": {deleterPath, "if fence.HasIntent {", "if false {"},
	"publish-intent": {runsDirectory + "publish.go", "condition.IfAbsent = true",
		"condition = objectio.Condition{IfAbsent: true}"},
	"undelete-intent": {runsDirectory + "undelete_commit.go", "objectio.RequireIntent(&condition, intent)", ""},
	"publish-renewal": {runsDirectory + "publish.go", "return writtenVersion == version",
		"return true || (writtenVersion == version)"},
	"undelete-renewal": {
		runsDirectory + "undelete_commit.go",
		"isRenewed, err := r.client.objects.RenewBatch(ctx, r.bucket, members, false)",
		"isRenewed := make([]bool, len(members)); var err error; memberFiles = nil",
	},
	"manifest-renewal": {
		runsDirectory + "publish.go", "err = p.renewManifest(ctx, run)", "err = nil",
	},
	"unchanged-renewal": {
		runsDirectory + "undelete_prefix.go",
		"selected.IsLatest, err = r.client.renewVersion(ctx, selected.ObjectInfo, false)", "",
	},
	"renewal-condition": {shardFencePath, "if (condition.IfRenewalIndex != nil) &&", "if false &&"},
	"version-condition": {"internal/client/objectio/private.go", "IfVersion: object.Version, renewalIndex",
		"renewalIndex"},
	// The renewals of the files are observed after the fences.
	"listing-before-fence": {
		runsDirectory + "delete_prefix.go", "released, err := deleter.ReleaseFiles(ctx, objects)", `
		released, err := deleter.ReleaseFiles(ctx, objects)
		page, _ := d.client.objects.ListObserved(ctx, d.bucket, d.prefix, "")
		for _, listed := range page.Objects {
			for index := range released {
				if released[index].Key == listed.Key {
					released[index].RenewalIndex = listed.RenewalIndex
				}
			}
		}`,
	},
	"nested-fence-first": {deleterPath, "range slices.Backward(fenceRounds) {", "range fenceRounds {"},
	"outer-manifest-first": {
		deleterPath, "for _, level := range levels {", "for _, level := range slices.Backward(levels) {",
	},
	"enclosing-run": {runsDirectory + "delete_prefix.go", "if ignoredVersion == manifest.Version {",
		"if ignoredVersion != 0 {"},
	"replacement-fence": {
		runsDirectory + "undelete_commit.go",
		"FenceObjects(ctx, []runfence.Object{objectio.NewObservedObject(current)})", "FenceObjects(ctx, nil)",
	},
	"intent-directories": {runsDirectory + "run_fence.go", "NewDirectorySet(paths)", "NewDirectorySet(paths[:0])"},
	"expiry-epoch":       {"internal/expiry/pass.go", "command.ExpiryEpoch = p.confirmedEpoch", ""},
}

var runViolation = regexp.MustCompile(`run invariant violated: .*,`)

func TestRunFenceSubstitutionsMatchTheSource(t *testing.T) {
	for name, change := range runFenceMutants {
		t.Run(name, mutant{name: name, substitutions: []substitution{change}}.checkSubstitutions)
	}
}

func TestRunFenceMutantsAreDetected(t *testing.T) {
	if !*runsMutants {
		t.Skip("run `make mutants`")
	}
	t.Parallel()
	for name, change := range runFenceMutants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tested := mutant{name: name, substitutions: []substitution{change}}
			flags := []string{"-test.run=TestRunsSurviveRacingCommands", "-round-count=10000"}
			output := tested.runTests(t, "./internal/expiry", flags...)
			violations := runViolation.FindAllString(output.Stdout, -1)
			require.NotEmpty(t, violations,
				"exit code %d\n%.3000s\n%.3000s", output.ExitCode, output.Stdout, output.Stderr)
			t.Log(violations)
		})
	}
}
