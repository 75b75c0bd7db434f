package inventory

// TextBytes is the size of all the cells that are not numbers, each with its separator and with no quotes.
func (s *Site) TextBytes() int {
	size := len(s.labels) * s.Size()
	for _, v := range s.slices {
		v.unmarked.textOnce.Do(func() { v.unmarked.textBytes = v.textWithoutMarks() })
		size += v.unmarked.textBytes
	}
	for sensor := range s.OutOfService() {
		size += len(sensor.OutOfService)
	}
	return size
}

// textWithoutMarks also leaves out the labels' separators, since other slices may have more labels.
func (v *Inventory) textWithoutMarks() (size int) {
	for i := range v.Sensors {
		for _, f := range Fields {
			if f.Text != nil {
				size += len(*f.Text(&v.Sensors[i])) + 1
			}
		}
		for _, c := range v.labels {
			size += len(c.Of(int32(i)))
		}
		size -= len(v.Sensors[i].OutOfService)
	}
	return size
}
