// Package sparse keeps a value for only some of many sensors.
package sparse

const chunkSize = 256

// Column takes four bytes for each index, once it has any value. Values never move. The zero Column has none.
type Column[T any] struct {
	// places has one more than the place of each index's value, or zero.
	places []uint32
	chunks []*[chunkSize]T
	values uint32
}

// At is nil if the index has no value.
func (c *Column[T]) At(index int32) *T {
	if c.places == nil || c.places[index] == 0 {
		return nil
	}
	place := c.places[index] - 1
	return &c.chunks[place/chunkSize][place%chunkSize]
}

// Make gives an index the zero value, unless it has one. Every call must give the same number of indexes.
func (c *Column[T]) Make(index int32, indexes int) *T {
	if c.places == nil {
		c.places = make([]uint32, indexes)
	}
	if c.places[index] == 0 {
		if c.values%chunkSize == 0 {
			c.chunks = append(c.chunks, new([chunkSize]T))
		}
		c.values++
		c.places[index] = c.values
	}
	return c.At(index)
}
