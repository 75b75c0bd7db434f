package inventory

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
	all, err := unmarshalSlices(encoded, s.slices)
	if err != nil {
		return nil, err
	}
	return s.WithSlices(all)
}

// UnmarshalSite takes all of a site's slices, and its rosters.
func UnmarshalSite(encoded [][]byte, rosters Rosters) (*Site, error) {
	all, err := unmarshalSlices(encoded, nil)
	if err != nil {
		return nil, err
	}
	for _, v := range all {
		v.rosters = rosters
	}
	return newSite(all, rosters), nil
}

func unmarshalSlices(encoded [][]byte, known []*Inventory) ([]*Inventory, error) {
	if len(encoded) == 0 || len(encoded) > MaxPartitions+1 {
		return nil, errDamaged
	}
	return buildEach(len(encoded), func(partition int) (*Inventory, error) {
		if len(encoded[partition]) == 0 && partition < len(known) {
			return known[partition], nil
		}
		return Unmarshal(encoded[partition])
	})
}
