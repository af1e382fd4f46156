package diskfault

import (
	"math/rand/v2"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// FlipBits inverts up to maxCount bits in the files below directory, which may be in use, and returns
// their number. It draws about one position per bytesPerFlip, and skips holes.
func FlipBits(
	fileSystem filesystem.FS, directory string, random *rand.Rand, bytesPerFlip int64, maxCount int,
) (flipCount int) {
	names, _ := fileSystem.List(directory) // A running server removes files at any time.
	slices.Sort(names)
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		info, err := fileSystem.Stat(path)
		if err == nil && info.IsDir() {
			flipCount += FlipBits(fileSystem, path, random, bytesPerFlip, maxCount-flipCount)
		} else if err == nil && info.Size() > 0 {
			drawCount := (info.Size() + random.Int64N(bytesPerFlip)) / bytesPerFlip
			flipCount += flipFile(fileSystem, path, info.Size(), random, drawCount, maxCount-flipCount)
		}
	}
	return flipCount
}

func flipFile(
	fileSystem filesystem.FS, path string, size int64, random *rand.Rand, drawCount int64, maxCount int,
) (flipCount int) {
	file, err := fileSystem.OpenDataFile(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	for ; drawCount > 0 && flipCount < maxCount; drawCount-- {
		var word [8]byte
		offset := random.Int64N(size)
		_, err := file.ReadAt(word[:], offset)
		if err != nil || word == [8]byte{} {
			continue
		}
		if file.WriteVectorAt([][]byte{{word[0] ^ 1<<random.IntN(8)}}, offset) == nil {
			flipCount++
		}
	}
	return flipCount
}
