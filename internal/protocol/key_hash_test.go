package protocol

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const groupedBucketID = SiblingGroupFlag | 7

// Stored keys are unreachable after any change of these values.
func TestKeyHashIsUnchanged(t *testing.T) {
	for _, test := range []struct {
		key                    string
		plainHash, groupedHash uint32
	}{
		{"", 0x3e9b7eb8, 0x3e9b7eb8},
		{"small/0000000012", 0xb3d11af4, 0xb3d11af4},
		{"run/7/manifest.json", 0x91e6f695, 0x91e6f695},
		{"run/L001/s_1_1101.bcl.gz", 0xee1c32c8, 0x50eea69c},
		{"run/L001/s_1_1199.bcl.gz", 0x3ba867d4, 0x50eea69c},
		{"run/L001/s_1_1201.bcl.gz", 0xb8809a1c, 0x5b2e26f6},
		{"run/L001/s_1_1101.stats", 0xaf245e54, 0xb6218a54},
		{"run/L002/s_1_1101.bcl.gz", 0x7f52351d, 0x6d38384a},
		{"a/b/0", 0xaf4324c4, 0xc4f23f31},
		{"a/b/99", 0x2735e2c5, 0xc4f23f31},
	} {
		require.Equal(t, test.plainHash, HashKey(7, test.key), test.key)
		require.Equal(t, test.groupedHash, HashKey(groupedBucketID, test.key), test.key)
	}
}

func TestSiblingsDifferInLastTwoDigitsOfStem(t *testing.T) {
	// The expected values have a # for each digit that the hash ignores.
	for key, expected := range map[string]string{
		"run/L001/C1.1/s_1_1101.bcl":         "run/L001/C1.1/s_1_11##.bcl",
		"run/L001/C1.1/s_1_1101_a.jpg":       "run/L001/C1.1/s_1_11##_a.jpg",
		"run/L001/C1.1/L001_2.cbcl":          "run/L001/C1.1/L001_#.cbcl",
		"run/L001/0123.bcl.bgzf.bci":         "run/L001/01##.bcl.bgzf.bci",
		"run/pod5/FAX01_a1b2c3d4_17.pod5":    "run/pod5/FAX01_a1b2c3d4_##.pod5",
		"run/InterOp/C12.1/EventMetrics.bin": "run/InterOp/C12.1/EventMetrics.bin",
		"run/7/manifest.json":                "run/7/manifest.json",
		"a/b/archive.tar.001":                "a/b/archive.tar.0##",
		"a/b/reads.chr12.vcf":                "a/b/reads.chr12.vcf",
		"a/b/12.":                            "a/b/##.",
		"a/b/1.é":                            "a/b/#.é",
		"a/b/.h5":                            "a/b/.h5",
		"a/12/":                              "a/12/",
		"a/1/2":                              "a/1/#",
		"//5":                                "//#",
		"small/0000000012":                   "small/0000000012",
		"12":                                 "12",
		"":                                   "",
	} {
		masked := []byte(key)
		for index, end := findSiblingDigits(key); index < end; index++ {
			masked[index] = '#'
		}
		require.Equal(t, expected, string(masked))
	}
}

// Every name of up to 6 characters from an alphabet that has each class of character.
func TestSiblingGroupHasAtMost110Keys(t *testing.T) {
	const alphabet, digitCount = "01a._", 2
	keyCounts := map[uint32]int{}
	names := []string{""}
	for index := 0; index < len(names); index++ {
		keyCounts[HashKey(groupedBucketID, "a/b/"+names[index])]++
		for _, character := range alphabet {
			if len(names[index]) < 6 {
				names = append(names, names[index]+string(character))
			}
		}
	}
	for _, keyCount := range keyCounts {
		require.LessOrEqual(t, keyCount, digitCount+digitCount*digitCount)
	}

	clear(keyCounts)
	for number := range 1000 {
		keyCounts[HashKey(groupedBucketID, fmt.Sprintf("a/b/s_%d.bcl", number))]++
	}
	require.Len(t, keyCounts, 10)
}

func TestHashKeyDoesNotAllocate(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(10, func() { HashKey(groupedBucketID, "run/L001/s_1_1101.bcl.gz") }))
}

func BenchmarkHashKey(b *testing.B) {
	for _, bucketID := range []BucketID{7, groupedBucketID} {
		b.Run(fmt.Sprint("groups=", bucketID.HasSiblingGroups()), func(b *testing.B) {
			for b.Loop() {
				HashKey(bucketID, "miseq/270110_M01234_0042/Data/Intensities/BaseCalls/L001/C1.1/s_1_1101.bcl.gz")
			}
		})
	}
}
