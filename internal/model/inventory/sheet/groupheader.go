package sheet

import (
	"bufio"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"halden.example/bracket/internal/model/inventory"
)

// groupHeader says what each column of a file of groups holds.
type groupHeader struct {
	header
	// label is the place of the column that names the groups.
	label int
	// rivals are the places of later columns that might name them instead.
	rivals  []int
	numbers []numberColumn
}

type numberColumn struct {
	name  string
	place int
	// meant has the settings that its heading may stand for.
	meant []sourceOption
}

var (
	remarks = whole(`(remark|note|comment|description|bemerkung|kommentar|remarque|commentaire)(s|en|e)?`)
	// Programs such as pandas and R number their rows in a first column with no heading.
	noHeading = whole(`|unnamed_0`)
)

// findGroupHeader passes over any titles.
func findGroupHeader(site *inventory.Site, in *bufio.Reader) (groupHeader, error) {
	if start, _ := in.Peek(len(zipSignature)); string(start) == zipSignature {
		return groupHeader{}, errSpreadsheet
	}
	for line := 1; line <= maxTitleLines; line++ {
		text, _ := in.ReadSlice('\n')
		for _, separator := range ",;\t" {
			h := groupHeader{header: splitHeader(string(text), line, separator)}
			if err := h.takeStamp(); err != nil {
				return h, err
			}
			h.dropSpare()
			if h.width() > inventory.MaxLabels {
				return h, atLine(line, fmt.Errorf("the header has %d columns; the most is %d", h.width(), inventory.MaxLabels))
			}
			if labels := h.placesOfLabels(site); len(labels) > 0 && h.width() > 1 {
				if err := h.assign(site, labels); err != nil {
					return h, atLine(line, err)
				}
				return h, nil
			}
		}
	}
	return groupHeader{}, errors.New("no header row: a line must name a label of the inventory and its groups' numbers, as in feeder,capacity")
}

func hasGroupsOf(site *inventory.Site, label string) bool {
	return slices.ContainsFunc(site.Groups(), func(n inventory.GroupNumber) bool { return n.Label == label })
}

// isNumberOf is false for a label whose own groups have numbers.
func isNumberOf(site *inventory.Site, name string) bool {
	return slices.Contains(slices.Concat(site.NumberNames(), site.Groups().Names()), name) && !hasGroupsOf(site, name)
}

// placesOfLabels returns the columns that may name the groups, in order.
// One that is already a number of some group, or is headed as a number or a remark, counts only if there is no other.
func (h *header) placesOfLabels(site *inventory.Site) []int {
	var likely, groupsNumbers, unlikely []int
	for i, c := range h.columns {
		switch {
		case c.name == "", site.Column(c.name) == nil && site.Column(inventory.NumberMark+c.name) == nil && !hasGroupsOf(site, c.name):
		case h.stamp >= 0 && i == 0:
			return []int{0} // An export has its label first.
		case c.isNumber(), remarks.MatchString(c.name):
			unlikely = append(unlikely, i)
		case c.mayBeNumberOf(site) && slices.Contains(site.Groups().Names(), c.name):
			groupsNumbers = append(groupsNumbers, i)
		default:
			likely = append(likely, i)
		}
	}
	switch {
	case likely != nil:
		return likely
	case groupsNumbers != nil:
		return groupsNumbers
	}
	return unlikely
}

func (c heading) mayBeNumberOf(site *inventory.Site) bool {
	return !c.marked && isNumberOf(site, c.name)
}

func (h *groupHeader) rivalled(by int) error {
	return fmt.Errorf("the columns %s and %s could each name the groups; remove one, or head it %sNAME if it is a number of the other's groups",
		h.columns[h.label].name, h.columns[by].name, inventory.NumberMark)
}

// checkRivals refuses a file if the cells of a later column, which is one of the sensors' numbers, could name its groups too.
func (h *groupHeader) checkRivals(site *inventory.Site, all []inventory.GroupNumber) error {
	if len(h.numbers) == 1 && !h.columns[h.label].mayBeNumberOf(site) {
		return nil // A label and then one number is the usual file.
	}
	for _, place := range h.rivals {
		name, cells, isKey := h.columns[place].name, map[string]bool{}, true
		for _, n := range all {
			if n.Name == name {
				isKey = isKey && n.Cell != "" && !cells[n.Cell]
				cells[n.Cell] = true
			}
		}
		if held := site.Column(inventory.NumberMark + name); isKey && held != nil && held.Any(func(cell string) bool { return cells[cell] }) {
			return atLine(h.line, h.rivalled(place))
		}
	}
	return nil
}

func (h *groupHeader) assign(site *inventory.Site, labels []int) error {
	h.label, h.rivals = labels[0], labels[1:]
	for _, place := range h.rivals {
		if c := h.columns[place]; !c.mayBeNumberOf(site) {
			return h.rivalled(place)
		}
	}
	for i, c := range h.columns {
		isKnown := c.isNumber() || isNumberOf(site, c.name) || h.stamp >= 0
		if i == h.label || noHeading.MatchString(c.name) || c.marked && !c.isNumber() || remarks.MatchString(c.name) && !isKnown {
			continue
		}
		name, err := GroupNumberName(c.name)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(h.numbers, func(n numberColumn) bool { return n.name == name }) {
			return fmt.Errorf("there are two columns named %s", name)
		}
		column := numberColumn{name: name, place: i}
		if !isKnown {
			column.meant = slices.DeleteFunc(settingsMeantBy(c, nil), sourceOption.mayBeAGroupsNumber)
		}
		h.numbers = append(h.numbers, column)
	}
	if h.numbers == nil {
		return fmt.Errorf("the header has no column of numbers beside %s, such as capacity", h.columns[h.label].name)
	}
	return nil
}

// mayBeAGroupsNumber is false for a setting that plainly changes what the row's other numbers mean.
func (o sourceOption) mayBeAGroupsNumber() bool {
	return o.name != SettingSensor && o.name != SettingMeasure && (o.cells != nil || o.name != "scale" && o.name != "offset")
}

// checkUnused refuses a cell that would not be applied. row counts from 0.
func (h *groupHeader) checkUnused(cells []string, row int) error {
	for i, c := range h.columns {
		cell := Tidy(cells[i])
		if noHeading.MatchString(c.name) && i != h.stamp && cell != "" && (i > 0 || cell != strconv.Itoa(row) && cell != strconv.Itoa(row+1)) {
			return fmt.Errorf("column %d holds %.40q but has no heading; name the column, or remove it", i+1, cell)
		}
	}
	for _, n := range h.numbers {
		switch found := settingsIn(n.meant, n.name, Tidy(cells[n.place])); {
		case found == nil:
		case found[0].Name == SettingSensor:
			return fmt.Errorf("%w, or %s%s if it is a number of the group", found[0].Refusal("each number is a whole group's"), inventory.NumberMark, n.name)
		case found[0].Name == SettingMeasure:
			return found[0].Refusal("each number is a whole group's, in the unit of its sensors")
		default:
			return fmt.Errorf("column %s holds %.40q, which would not be applied to the other numbers; work it into them and remove the column, or head it %s%[1]s to keep it as a number",
				n.name, found[0].Cell, inventory.NumberMark)
		}
	}
	return nil
}
