package sheet

// Numbers reads the numbers of another kind of CSV file by the inventory's rules. The zero value is ready to use.
type Numbers struct{ reader numberReader }

// Read takes a decimal point or a decimal comma. The line and the column are for Settle's message.
func (n *Numbers) Read(line int, column, cell string) (float64, error) {
	n.reader.line = line
	return n.reader.read(column, cell)
}

// Settle is called after the last row. It refuses a file in which a number such as 1.234 could have been meant either way.
func (n *Numbers) Settle() error { return n.reader.settle() }
