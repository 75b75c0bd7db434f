package sheet

import "strings"

// guardMark is what spreadsheets put before a cell to keep it as text.
const guardMark = "'"

// guard marks text that a spreadsheet would run as a formula or rewrite as a number or a date.
func guard(text string) string {
	if needsGuard(text) {
		return guardMark + text
	}
	return text
}

// unguard undoes guard, and leaves other apostrophes alone.
func unguard(cell string) string {
	if text, marked := strings.CutPrefix(cell, guardMark); marked && needsGuard(text) {
		return text
	}
	return cell
}

func needsGuard(text string) bool {
	text = strings.TrimLeft(text, guardMark)
	if text == "" {
		return false
	}
	if strings.IndexByte("=+-@", text[0]) >= 0 {
		return true
	}
	if isDigits(text) {
		const digitsKept = 11 // longer numbers are saved as 1.23457E+11
		return len(text) > digitsKept || len(text) > 1 && text[0] == '0'
	}
	// Such as 1.10, 3-4, 12:30 and 1E5.
	return isDigits(text[:1]) && strings.Trim(text, "0123456789.,-+/:%eE ") == ""
}

func isDigits(text string) bool {
	for i := range len(text) {
		if text[i] < '0' || text[i] > '9' {
			return false
		}
	}
	return text != ""
}
