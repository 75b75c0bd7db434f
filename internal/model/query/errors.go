package query

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/agnivade/levenshtein"

	"halden.example/bracket/api"
)

// The values of api.Error.Code for a mistaken request.
const (
	CodeMalformed       = "malformed_query"
	CodeUnknownQuantity = "unknown_quantity"
	CodeUnknownLabel    = "unknown_label"
	CodeUnknownValue    = "unknown_value"
	CodeNoMatch         = "no_match"
	CodeMixedUnits      = "mixed_units"
	CodeMissingNumber   = "missing_number"
	CodeMixedNumbers    = "mixed_numbers"
	CodeTooManyGroups   = "too_many_groups"
	CodeSelectorTooSlow = "selector_too_slow"
	CodeBadAccuracy     = "bad_accuracy"
	CodeBadClient       = "bad_client"
	CodeBadDeadline     = "bad_deadline"
	CodeBadList         = "bad_list"
	CodeBadMaxAge       = "bad_max_age"
	CodeBadSampledAfter = "bad_sampled_after"
)

// RestsOnInventory reports whether another inventory might have made a mistaken query a good one.
func RestsOnInventory(err error) bool {
	mistake, ok := errors.AsType[*api.Error](err)
	// These are listed, and not the others, so that a new code is doubted until someone adds it here.
	return ok && !slices.Contains([]string{
		CodeMalformed, CodeSelectorTooSlow, CodeBadAccuracy, CodeBadClient, CodeBadDeadline, CodeBadList, CodeBadMaxAge, CodeBadSampledAfter,
	}, mistake.Code)
}

func mistake(code, format string, args ...any) error {
	return &api.Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func malformed(character int, format string, args ...any) error {
	return mistake(CodeMalformed, "malformed query at character %d: %s", character, fmt.Sprintf(format, args...))
}

// mostCompared is how many known words a hint will look through.
const mostCompared = 10_000

// hint ends a message about an unknown word: with its near miss, or else with a short list of what is known.
func hint(word string, known []string) string {
	const mostListed, longestWord = 12, 64
	if len(word) > longestWord {
		return ""
	}
	best, tolerance := "", min(2, len(word)/2)
	for _, k := range known {
		if d := levenshtein.ComputeDistance(strings.ToLower(word), strings.ToLower(k)); k != "" && d <= tolerance {
			best, tolerance = k, d-1
		}
	}
	// One number is no misspelling of another, and suggesting it could send an operator to the wrong feeder.
	if _, err := strconv.Atoi(best); best != "" && err != nil {
		return fmt.Sprintf("; did you mean %q?", best)
	}
	listed := slices.DeleteFunc(slices.Clone(known), func(k string) bool { return k == "" })
	if len(listed) == 0 || len(listed) > mostListed {
		return ""
	}
	slices.Sort(listed)
	return "; choose from " + strings.Join(listed, ", ")
}
