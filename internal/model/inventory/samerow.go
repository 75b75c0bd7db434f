package inventory

// SameRow reports whether sensor i of this inventory and sensor j of another agree in every column.
// It names no field and no label, so that one which is added later is compared too.
func (v *Inventory) SameRow(i int32, other *Inventory, j int32) bool {
	return v.At(i) == other.At(j) && v.labelsAgree(i, other, j) && other.labelsAgree(j, v, i)
}

// labelsAgree looks only at the labels that this inventory has.
func (v *Inventory) labelsAgree(i int32, other *Inventory, j int32) bool {
	for _, c := range v.labels {
		if c.Of(i) != other.Label(j, c.name) {
			return false
		}
	}
	return true
}
