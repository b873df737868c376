package filetree

import (
	"context"
	"fmt"
	"sync/atomic"

	"custody/internal/frontend/fixity"
)

// checkBag validates a BagIt bag before anything of it is stored. It does nothing for another directory.
func (j *importer) checkBag(ctx context.Context) (err error) {
	if j.SkipBagCheck || !fixity.IsBag(j.Directory) {
		return nil
	}
	var hasProblem atomic.Bool
	j.bag, err = fixity.ListTree(ctx, j.Directory, func(path string, err error) {
		hasProblem.Store(true)
		j.tracker.foundCount.Add(1)
		j.tracker.recordFailure(ctx, OutcomeFailed, path, err)
	})
	if err == nil {
		err = j.bag.AddBagManifests(AttributeFileName, j.tracker.reportWarning)
	}
	if err == nil {
		err = j.bag.CheckContents(ctx)
	}
	if err == nil && hasProblem.Load() {
		err = fmt.Errorf("%s does not match its manifests", j.Directory)
	}
	if err != nil {
		return fmt.Errorf("the bag is not valid, so nothing was stored: %w; pass --skip-bag-check to store it as it is", err)
	}
	return nil
}
