package inventory

// Extent is what the memory that an inventory takes depends on.
type Extent struct {
	Sensors, Stations, Labels int
	// Values counts the different values of each label.
	Values int
	// FileBytes is as in Bulk, or zero while a file is being read.
	FileBytes int
}

// Extent reads each slice only the first time.
func (s *Site) Extent() Extent {
	e := Extent{Sensors: s.Size(), Labels: len(s.labels), FileBytes: s.Bulk().File}
	for _, v := range s.slices {
		e.Stations, e.Values = e.Stations+len(v.Stations), e.Values+distinctIn(v.labels)
	}
	return e
}

// Extent is that of the sensors so far.
func (b *Builder) Extent() Extent {
	return Extent{Sensors: len(b.lines), Stations: b.stations.Distinct(), Labels: len(b.labels), Values: distinctIn(b.labels)}
}

func distinctIn(columns []*Column) (values int) {
	for _, c := range columns {
		values += c.Distinct()
	}
	return values
}
