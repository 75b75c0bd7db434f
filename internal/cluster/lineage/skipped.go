package lineage

// Skipped is the epochs before a group's that neither one server's disk nor that group's founders knew of.
// If the cluster had one of them, it ran on other disks while this one lay unused.
type Skipped struct {
	Cluster string `json:"cluster"`
	Group   uint64 `json:"group"`
	Epochs  Range  `json:"epochs"`
}

// Has reports whether the witness shows such a run.
func (s Skipped) Has(w Witness) bool {
	return w.Cluster == s.Cluster && w.Group != s.Group && s.Epochs.Has(w.Epoch)
}
