package wire

import "halden.example/bracket/internal/later"

func init() {
	addLater(&upAdditions, "up", func(up Up) uint64 { return up.Move })
	addLater(&downAdditions, "down", func(down Down) uint64 { return uint64(len(down.Orders)) })
	addLater(&frameAdditions, "frame", func(f Frame) uint64 { return f.Seq })
	addLater(&orderAdditions, "order", func(o Order) uint64 { return o.Ack })
}

// addLater gives each T a second copy of one of its numbers, by which its reader can check it.
func addLater[T any](known *additions[T], name string, number func(T) uint64) {
	*known = append(*known, addition[T]{
		isIn: func(T) bool { return true },
		code: func(c *coder, v T) T {
			if coded := c.uint(number(v)); c.reading {
				later.Arrived(name, coded == number(v))
			}
			return v
		},
	})
}
