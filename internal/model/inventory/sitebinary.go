package inventory

import (
	"bytes"
	"slices"
)

// MarshalSlices gives the binary form of each slice, but leaves empty those that s shares with known. That may be nil.
func (s *Site) MarshalSlices(known *Site) ([][]byte, error) {
	return buildEach(len(s.slices), func(partition int) ([]byte, error) {
		if known != nil && s.Shares(known, uint64(partition)) {
			return nil, nil
		}
		return s.slices[partition].MarshalBinary()
	})
}

// WithMarshalled is WithSlices for what MarshalSlices gave when s was known.
func (s *Site) WithMarshalled(encoded [][]byte) (*Site, error) {
	all, err := unmarshalSlices(encoded, s, func(_ *Inventory, data []byte) bool { return len(data) == 0 })
	if err != nil {
		return nil, err
	}
	return s.WithSlices(all)
}

// UnmarshalSite takes all of a site's slices, and its rosters. It does not decode those that held has in just that form.
func UnmarshalSite(encoded [][]byte, rosters Rosters, held *Site) (*Site, error) {
	all, err := unmarshalSlices(encoded, held, func(v *Inventory, data []byte) bool {
		kept := v.forms.binary.Load()
		return kept != nil && bytes.Equal(*kept, data) && !slices.ContainsFunc(v.Stations, func(s Station) bool { return v.rosters[s.Name] != rosters[s.Name] })
	})
	if err != nil {
		return nil, err
	}
	site := newSite(all, rosters)
	for _, v := range site.ChangedSince(held) {
		v.rosters = rosters
	}
	return site, nil
}

func unmarshalSlices(encoded [][]byte, held *Site, standsFor func(v *Inventory, data []byte) bool) ([]*Inventory, error) {
	if len(encoded) == 0 || len(encoded) > MaxPartitions+1 {
		return nil, errDamaged
	}
	return buildEach(len(encoded), func(partition int) (*Inventory, error) {
		if partition < len(held.slices) && standsFor(held.slices[partition], encoded[partition]) {
			return held.slices[partition], nil
		}
		return Unmarshal(encoded[partition])
	})
}
