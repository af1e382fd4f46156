package mirror

import (
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/config"
)

const (
	// clientMemoryBytes lets maxStreamCount large objects read ahead and pipeline their stripes.
	clientMemoryBytes = 512 << 20
	// readAheadBytes keeps a long link busy while one of its connections recovers from a loss.
	readAheadBytes = 128 << 20
)

func newClient(config objectio.Config) (*objectio.Client, error) {
	return objectio.New(config, objectio.WithMemoryLimit(clientMemoryBytes), objectio.WithReadAhead(readAheadBytes))
}

// LoadTarget reads a client configuration, or a file with only the table [s3].
func LoadTarget(path string, timeout time.Duration) (target Target, _ error) {
	var file struct {
		objectio.Config
		S3 *S3Config `toml:"s3"`
	}
	err := config.ReadFile(path, &file)
	switch {
	case err != nil:
		return nil, err
	case file.S3 == nil:
		file.Timeout = timeout
		target, err = NewClusterTarget(file.Config)
	case (file.ClusterID != "") || (len(file.MetadataAddresses) > 0):
		return nil, fmt.Errorf("%s: it describes both a cluster and an S3 store, expected one of them", path)
	default:
		file.S3.Timeout = timeout
		target, err = NewS3Target(*file.S3)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return target, nil
}
