package mirror

import (
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/config"
)

// clientMemoryBytes lets maxStreamCount large objects read ahead and pipeline their stripes.
const clientMemoryBytes = 768 << 20

func newClient(config objectio.Config, options []objectio.Option) (*objectio.Client, error) {
	return objectio.New(config, append(options, objectio.WithMemoryLimit(clientMemoryBytes))...)
}

// LoadTarget reads a client configuration, or a file with only the table [s3]. options apply to a cluster.
func LoadTarget(path string, timeout time.Duration, options ...objectio.Option) (target Target, _ error) {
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
		target, err = NewClusterTarget(file.Config, options...)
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
