package deal

// Fences gives, by partition, the lowest generation that may report. A partition that has never been rebuilt has zero, or is left out.
type Fences []uint64

// Of is one partition's.
func (f Fences) Of(partition uint64) uint64 {
	if partition < uint64(len(f)) {
		return f[partition]
	}
	return 0
}
