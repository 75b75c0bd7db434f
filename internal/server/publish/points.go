package publish

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/publish/board"
)

const (
	lastAddress        = 1<<16 - board.BlockSize
	firstUnit, maxUnit = 1, 247
)

// Row is one line of a file of points. Its Address and Unit count only for Modbus.
type Row struct {
	board.Block
	Unit, Line int
	// measure is the unit in which the file expects its value, if it names one.
	measure sheet.Setting
}

// ReadPoints reads CSV with the columns question, group, address and unit_id. Only Modbus needs addresses.
func ReadPoints(file io.Reader, addressed bool) (rows []Row, _ error) {
	required, numbers := 1, new(sheet.Numbers)
	if addressed {
		required = 2
	}
	err := sheet.ReadList(file, []string{"question", "address", "group", "unit_id"}, required, func(line int, cells []string, unapplied []sheet.Setting) (err error) {
		row := Row{Block: board.Block{Point: board.Point{Question: cells[0], Group: cells[2]}}, Line: line}
		if row.Question == "" {
			return errors.New("question is empty")
		}
		if addressed {
			var unitErr error
			row.Address, err = whole(numbers, line, "address", cells[1], 0, lastAddress)
			row.Unit, unitErr = whole(numbers, line, "unit_id", cmp.Or(cells[3], strconv.Itoa(firstUnit)), firstUnit, maxUnit)
			err = cmp.Or(err, unitErr)
		}
		for _, s := range unapplied {
			err = cmp.Or(err, row.heed(s, addressed))
		}
		rows = append(rows, row)
		return err
	})
	if err = cmp.Or(err, numbers.Settle()); err != nil {
		return nil, err
	} else if len(rows) == 0 {
		return nil, errors.New("the file has no points")
	} else if addressed {
		err = checkOverlaps(byAddress(rows))
	}
	return rows, err
}

var highFirst = regexp.MustCompile(`(?i)^(abcd|big|ms[bw]|high|no|false|0$)`)

// heed refuses a setting unless it says what is done anyway.
func (r *Row) heed(s sheet.Setting, addressed bool) error {
	switch {
	case s.Name == sheet.SettingMeasure:
		r.measure = s
	case s.Name == sheet.SettingSensor:
		return s.Refusal("a point shows a whole question or group, and never one sensor")
	case s.Name == "group":
		return s.Refusal("only a column named group chooses one")
	case s.Name == "offset" && addressed && s.Cell == strconv.Itoa(r.Address):
	case s.Name == "scale", s.Name == "offset", s.Name == "deadband":
		return s.Refusal("a value is published as it is answered")
	case !addressed:
	case s.Name == "unit", s.Name == "unit_id":
		if s.Cell != strconv.Itoa(r.Unit) {
			return s.Refusal("only a column named unit_id chooses the unit")
		}
	case s.Name == "order" && highFirst.MatchString(s.Cell), s.Name == "type" && strings.HasPrefix(strings.ToLower(s.Cell), "f") && strings.Contains(s.Cell, "32"):
	default:
		return s.Refusal("every point has the same registers, with 32-bit floats whose high word is first")
	}
	return nil
}

// checkMeasure is given the unit of the point's answer, which is empty until there is one.
func (r *Row) checkMeasure(unit string) error {
	stated := inventory.ColumnName(r.measure.Cell)
	if unit == "" || stated == "" || stated == inventory.ColumnName(unit) {
		return nil
	}
	return fmt.Errorf("line %d: %w", r.Line, r.measure.Refusal(fmt.Sprintf("the question %s is answered in %s", r.Question, unit)))
}

func whole(numbers *sheet.Numbers, line int, column, cell string, least, most int) (int, error) {
	value, err := numbers.Read(line, column, cell)
	if digits, isHex := strings.CutPrefix(strings.ToLower(cell), "0x"); isHex {
		var n uint64
		n, err = strconv.ParseUint(digits, 16, 32)
		value = float64(n)
	}
	if err != nil || value != math.Trunc(value) || value < float64(least) || value > float64(most) {
		return 0, fmt.Errorf("%s is %.40q; it must be a whole number from %d to %d, with no separator of thousands", column, cell, least, most)
	}
	return int(value), nil
}

func byAddress(rows []Row) []Row {
	return slices.SortedStableFunc(slices.Values(rows), func(a, b Row) int { return cmp.Or(a.Unit-b.Unit, a.Address-b.Address) })
}

func checkOverlaps(sorted []Row) error {
	for i, row := range sorted[1:] {
		if before := sorted[i]; row.Unit == before.Unit && row.Address < before.Address+board.BlockSize {
			return fmt.Errorf("line %d: address %d overlaps the point on line %d, which takes the registers %d to %d",
				row.Line, row.Address, before.Line, before.Address, before.Address+board.BlockSize-1)
		}
	}
	return nil
}

// distinct gives each key once, in the file's order.
func distinct[K comparable](rows []Row, key func(Row) K) (keys []K) {
	seen := map[K]bool{}
	for _, row := range rows {
		if k := key(row); !seen[k] {
			seen[k], keys = true, append(keys, k)
		}
	}
	return keys
}
