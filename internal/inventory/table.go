package inventory

import (
	"fmt"
	"slices"
	"strings"
)

// table turns the rows under one header into sensors.
type table struct {
	header
	builder *builder
	numbers numberReader
	// review is nil for a saved inventory, whose cells are also taken as they stand.
	review *review

	sensor Sensor
	labels []string
}

func newTable(h header) (*table, error) {
	if err := h.check(); err != nil {
		return nil, err
	}
	return tableUnder(h, newReview(h.labels()))
}

func newSavedTable(h header) (*table, error) {
	h.keepSavedLabels()
	return tableUnder(h, nil)
}

func tableUnder(h header, r *review) (*table, error) {
	var labelNames []string
	for _, label := range h.labels() {
		labelNames = append(labelNames, label.name)
	}
	b, err := newBuilder("line", labelNames)
	return &table{header: h, builder: b, numbers: numberReader{commaSeparated: h.separator == ','}, review: r}, err
}

func (t *table) addRow(line int, cells []string) error {
	if t.review != nil {
		if err := checkQuotes(&t.header, cells); err != nil {
			return err
		}
		t.tidy(cells)
	}
	if !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" }) {
		return nil
	}
	if len(cells) < t.width() {
		return fmt.Errorf("the header has %d columns but this row has %d", t.width(), len(cells))
	}
	t.sensor, t.labels, t.numbers.line = defaults, t.labels[:0], line
	for i, cell := range cells {
		if err := t.addCell(i, cell); err != nil {
			return err
		}
	}
	if t.review != nil {
		if meansInService.MatchString(t.sensor.OutOfService) {
			t.sensor.OutOfService = ""
		}
		if err := t.review.row(t.builder, line, &t.sensor, t.labels); err != nil {
			return err
		}
	}
	return t.builder.add(line, t.sensor, t.labels)
}

func (t *table) tidy(cells []string) {
	for i, cell := range cells {
		if i < len(t.columns) && t.columns[i].name == fieldSource {
			cells[i] = strings.TrimFunc(cell, func(r rune) bool { return r == ' ' || Invisible(r) }) // A node's id is the device's to spell.
		} else {
			cells[i] = tidy(cell)
		}
	}
}

func (t *table) addCell(column int, cell string) error {
	if column >= len(t.columns) || t.columns[column].name == "" {
		switch {
		case cell == "":
			return nil
		case column == t.stamp:
			return fmt.Errorf("column %d holds %.40q, but the %s column must stay empty; quote a cell that contains the separator", column+1, cell, stampPrefix)
		}
		return fmt.Errorf("column %d holds %.40q but has no heading; name the column, or quote a cell that contains the separator", column+1, cell)
	}
	switch f := t.columns[column].field; {
	case f == nil:
		t.labels = append(t.labels, unguard(cell))
	case cell != "":
		return f.parse(&t.sensor, cell, &t.numbers)
	case f.required:
		return fmt.Errorf("%s is empty", f.name)
	}
	return nil
}
