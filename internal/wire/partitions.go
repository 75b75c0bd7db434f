package wire

// All partitions share a process's link to a server. A message carries only the bits in which its Partition differs from the last one's,
// so a process whose stations are in one partition pays nothing.

var upPartition = addition[Up]{
	isIn: func(up Up) bool { return up.Partition != 0 },
	code: func(c *coder, up Up) Up {
		up.Partition = c.uint(up.Partition)
		return up
	},
}

var downPartition = addition[Down]{
	isIn: func(down Down) bool { return down.Partition != 0 || down.Absent != 0 },
	code: func(c *coder, down Down) Down {
		down.Partition, down.Absent = c.uint(down.Partition), Absence(c.gamma(uint64(down.Absent)))
		return down
	},
}

var redirection = addition[Order]{
	isIn: func(o Order) bool { return o.Redirected || o.Home != 0 },
	code: func(c *coder, o Order) Order {
		o.Redirected, o.Home = c.bit(o.Redirected), c.uint(o.Home)
		return o
	},
}
