package sheet

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"

	"halden.example/bracket/internal/model/inventory"
)

// A spreadsheet also takes words of its own language for dates and truth values. No export can guard them all, so
// they are told by the form in which it saves them.
const asDateOrTruth = "as a spreadsheet's date or truth value"

var (
	savedValue = regexp.MustCompile(`^(?:\d\d?[-./] ?\d\d?[-./] ?\d\d(?:\d\d)?\.?|\d{4}[-./] ?\d\d?[-./] ?\d\d?\.?|TRUE|FALSE)$`)
	shortDate  = regexp.MustCompile(`^(?:(\pL{3,4})\.?[- ](\d\d)|(\d\d?)[-.] ?(\pL{3,4})\.?)$`)
	digitRun   = regexp.MustCompile(`\d+`)

	// Some spreadsheets save these in capitals, where others write TRUE.
	localTruths = strings.Fields("vero verdadeiro sant falskt sann usann sand falsk tosi epätosi prawda fałsz pravda nepravda igaz hamis истина ложь")
)

// isRespelled reports whether a spreadsheet may have saved the stored text as the cell. A guarded cell never is.
func isRespelled(stored, cell string) bool {
	if stored == cell || !strings.ContainsFunc(stored, unicode.IsLetter) {
		return false
	}
	stored = strings.ToLower(stored)
	if strings.TrimLeftFunc(stored, unicode.IsLetter) == "" {
		return cell == "TRUE" || cell == "FALSE" || cell == strings.ToUpper(stored) && slices.Contains(localTruths, stored)
	}
	month, _ := partsOfShortDate(cell)
	isDate := savedValue.MatchString(cell) || month != "" && (firstWords[month] || strings.Contains(stored, month))
	kept := daysAndYears(cell)
	return isDate && slices.ContainsFunc(daysAndYears(stored), func(n string) bool { return slices.Contains(kept, n) })
}

func partsOfShortDate(cell string) (month, number string) {
	found := shortDate.FindStringSubmatch(cell)
	if found == nil {
		return "", ""
	}
	return strings.ToLower(found[1] + found[4]), found[2] + found[3]
}

// daysAndYears returns the last two digits of each number, which every form of a date keeps.
func daysAndYears(text string) []string {
	numbers := digitRun.FindAllString(text, -1)
	for i, n := range numbers {
		numbers[i] = ("0" + n)[len(n)-1:]
	}
	return numbers
}

// isRespelledID is for an id that is not stored. A whole date keeps too little to find the id that it was, so any is in doubt.
func (t *table) isRespelledID(cell string) bool {
	before := []string{strings.ToLower(cell)}
	if month, number := partsOfShortDate(cell); month != "" {
		number = strings.TrimPrefix(number, "0")
		for _, word := range []string{month, strings.ToUpper(month), cases.Title(language.Und).String(month)} {
			for _, gap := range []string{"", " ", "-"} {
				before = append(before, word+gap+number, number+gap+word)
			}
		}
	}
	return savedValue.MatchString(cell) && !t.expectsValueIDs() || slices.ContainsFunc(before, func(id string) bool { return t.storedRow(id).In != nil && isRespelled(id, cell) })
}

// expectsValueIDs reports whether nothing stored speaks against an id in the form of a saved value, such as the pole 17-4-12.
func (t *table) expectsValueIDs() bool {
	if t.valueIDs == nil {
		t.valueIDs = new(t.stored.Size() == 0 || t.stored.Column(inventory.FieldID).Any(savedValue.MatchString))
	}
	return *t.valueIDs
}
