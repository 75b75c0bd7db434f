package sheet

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"halden.example/bracket/internal/model/inventory"
)

// stampPrefix begins the heading of an export's last column, and names the inventory exported.
// A heading survives sorting, filtering and deleting rows, and a program that expects its header on line 1.
const stampPrefix = "exported_from_"

// endMark is the last word of each row of an export, so that a row which is shifted or cut short shows.
// endedFormat closes the stamp of such an export. Those of earlier releases have neither.
const (
	endMark     = "end"
	endedFormat = "_v2"
)

var stampHeading = regexp.MustCompile(`^` + stampPrefix + `([0-9a-f]{16})([0-9a-f]{8})?(?:` + endedFormat + `)?$`)

var errUnended = fmt.Errorf("the row lacks the word %[1]s in its %[2]s column. If you added the row, write %[1]s there, and quote any cell that contains the separator. "+
	"Otherwise the file was cut short, so copy or export it again", endMark, stampPrefix)

// takeEnd removes the endMark from a row that must have one.
func (h *header) takeEnd(cells []string) error {
	if !h.ended {
		return nil
	}
	if h.stamp >= len(cells) {
		return errUnended
	}
	words := strings.Fields(Tidy(cells[h.stamp]))
	at := slices.IndexFunc(words, func(word string) bool { return strings.EqualFold(word, endMark) })
	if at < 0 {
		return errUnended
	}
	cells[h.stamp] = strings.Join(slices.Delete(words, at, at+1), " ")
	return nil
}

var errCutRow = errors.New("the export stops in this row with no line break, so its last cell may be cut short. " +
	"Copy or export it again. If the row is whole, add a line break after it")

// checkLastRow covers the cells of an export that no endMark follows. Every release wrote a cell under the stamp, and a line break.
func (t *table) checkLastRow(rows rowReader, cells []string) error {
	if t.stamp < 0 || !rows.lacksLineEnd() {
		return nil
	}
	// A row that was typed into an old export, or into a patch of a few columns, may lack both.
	lostItsStamp := t.stamp >= len(inventory.UsualFields()) && len(cells) == t.stamp && t.storedRow(unguard(cells[0])).In != nil
	if lostItsStamp || t.ended && t.width() > t.stamp {
		return errCutRow
	}
	return nil
}

func headingOf(s inventory.Stamp) string {
	if s.Point == 0 {
		return fmt.Sprintf("%s%016x", stampPrefix, s.Digest)
	}
	return fmt.Sprintf("%s%016x%08x", stampPrefix, s.Digest, s.Point)
}

func stampIn(heading string) (inventory.Stamp, bool) {
	match := stampHeading.FindStringSubmatch(heading)
	if match == nil {
		return inventory.Stamp{}, false
	}
	// The pattern leaves nothing that could fail.
	digest, _ := strconv.ParseUint(match[1], 16, 64)
	point, _ := strconv.ParseUint("0"+match[2], 16, 32)
	return inventory.Stamp{Digest: inventory.Digest(digest), Point: uint32(point)}, true
}
