package registry

import (
	"cmp"
	"slices"

	"halden.example/bracket/internal/model/inventory"
)

// PartitionSizeFor is what a site's Split is to be given.
func (s *State) PartitionSizeFor(site *inventory.Site) int {
	return cmp.Or(s.PartitionSize, site.UsualPartitionSize())
}

// SetSite makes c the change that puts next in the place of present. Only the slices that differ go into the log.
// So the leader alone chooses where a site is cut, and another release may choose otherwise.
func (c *Change) SetSite(present, next *inventory.Site) (err error) {
	c.Inventory, c.Slices, err = marshalSite(next, present)
	return err
}

// SetsSite reports whether SetSite has been called.
func (c *Change) SetsSite() bool { return c.Inventory != nil || c.Slices != nil }

// MayNeedSplit is a quick test of whether NewSplit can have anything to do.
func (s *State) MayNeedSplit(size int) bool {
	inForce := s.PartitionSizeFor(s.Site)
	return size != 0 && size != s.PartitionSize || slices.ContainsFunc(s.Site.Slices(), func(v *inventory.Inventory) bool { return v.Outgrows(inForce) })
}

// NewSplit is the change that sets the size of partitions, unless that is zero, and splits those that are too large.
// It is nil if there is nothing to do.
func (s *State) NewSplit(size int) (*Change, error) {
	change, next := &Change{PartitionSize: size}, s.Site.Split(cmp.Or(size, s.PartitionSizeFor(s.Site)))
	if next != s.Site {
		change.Edit = &Edit{By: "a split", Before: s.Site.Digest(), Split: true}
		return change, change.SetSite(s.Site, next)
	}
	if size == 0 || size == s.PartitionSize {
		return nil, nil
	}
	return change, nil
}

// marshalSite gives a site that is not split in the form that every release reads.
func marshalSite(site, known *inventory.Site) (whole []byte, split [][]byte, err error) {
	if split, err = site.MarshalSlices(known); err != nil || site.IsSplit() {
		return nil, split, err
	}
	return split[0], nil, nil
}

// appliedTo returns the site itself if the change is not one of the inventory.
func (c *Change) appliedTo(site *inventory.Site) (*inventory.Site, error) {
	switch {
	case len(c.Slices) > 0:
		return site.WithMarshalled(c.Slices)
	case len(c.Inventory) > 0:
		return site.WithMarshalled([][]byte{c.Inventory})
	case len(c.Patch) > 0:
		patch, err := inventory.UnmarshalPatch(c.Patch)
		if err != nil {
			return nil, err
		}
		return site.Patched(patch)
	case c.Mark != nil:
		return site.WithOutOfService(c.Mark.Sensor, c.Mark.Reason)
	}
	return site, nil
}
