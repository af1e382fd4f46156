package runs

import (
	"context"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// endManifestWait follows the commit of a run whose files have Object.awaits_manifest, so that they disappear from
// a mount together with the manifest.
func (p *publication) endManifestWait(ctx context.Context, files []ManifestFile) error {
	if p.client.objects.GetRouter().View().Settings().Revision < protocol.Revision5 {
		return nil
	}
	err := forEachWindow(files, func(window []ManifestFile) error {
		members := make([]*protocol.RenewMember, len(window))
		for index, key := range p.listKeys(window) {
			members[index] = &protocol.RenewMember{
				Key: key, Version: window[index].Version, ManifestWait: protocol.ManifestWait_MANIFEST_WAIT_END,
			}
		}
		_, err := p.client.objects.RenewBatch(ctx, p.bucket, members, false)
		return err
	})
	if err != nil {
		return fmt.Errorf("the run is committed, but its files do not record that; repeat the command: %w", err)
	}
	return nil
}
