package query

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
)

const (
	// maxPatternSize bounds a pattern with its repeats written out. Any text that fits in a query is within it.
	maxPatternSize = 10_000
	// These bound the time to parse a pattern, which cannot be interrupted.
	maxSlowClasses, maxWordClasses = 32, 256
	// maxNames is the most values that are looked up one by one, and maxNameBytes their length. A pattern that stands for more is run.
	maxNames, maxNameBytes = 2048, 64 << 10
)

// slowClasses counts Unicode classes, and ranges beyond ASCII that may be case-folded, which goes one character at a time.
func slowClasses(text string) int {
	count := strings.Count(text, `\p`) + strings.Count(text, `\P`)
	if strings.Contains(text, "(?") && strings.Contains(text, "[") {
		count += len(wideRange.FindAllStringIndex(text, -1))
	}
	return count
}

var wideRange = regexp.MustCompile(`-(\\x\{|[^\x00-\x7f])`)

func parsePattern(m *matcher, work *meter) (*syntax.Regexp, error) {
	tooLarge := mistake(CodeSelectorTooSlow, "the pattern at character %d is too large for any deadline; use fewer repeats and Unicode classes", m.character)
	if slowClasses(m.value) > maxSlowClasses {
		return nil, tooLarge
	}
	tree, err := syntax.Parse(m.value, syntax.Perl|syntax.DotNL)
	if err != nil {
		return nil, malformed(m.character, "%.200s", err)
	}
	if size(tree) > maxPatternSize {
		return nil, tooLarge
	}
	if wide, count := widenWords(m.value); count > 0 {
		const stepsPerClass = 1 << 14
		if count > maxWordClasses {
			return nil, tooLarge
		}
		if err := work.spend(stepsPerClass * count); err != nil {
			return nil, err
		}
		if tree, err = syntax.Parse(wide, syntax.Perl|syntax.DotNL); err != nil {
			return nil, tooLarge
		}
	}
	return tree.Simplify(), nil
}

func size(tree *syntax.Regexp) int {
	total := 1
	for _, sub := range tree.Sub {
		total += size(sub)
	}
	switch tree.Op {
	case syntax.OpLiteral:
		return len(tree.Rune)
	case syntax.OpRepeat:
		return total * max(1, tree.Min, tree.Max)
	default:
		return total
	}
}

// literals lists the characters that a pattern demands outright.
func literals(tree *syntax.Regexp) (all []rune) {
	if tree.Op == syntax.OpLiteral {
		return tree.Rune
	}
	for _, sub := range tree.Sub {
		all = append(all, literals(sub)...)
	}
	return all
}

// names lists all the values that a pattern matches, as for a|b|c or ^mill-(1|2)$. It is nil if they are many, or hard to tell.
func names(tree *syntax.Regexp) []string {
	if tree.Op != syntax.OpConcat {
		return expand(tree)
	}
	inner := &syntax.Regexp{Op: syntax.OpConcat, Sub: tree.Sub}
	if inner.Sub[0].Op == syntax.OpBeginText {
		inner.Sub = inner.Sub[1:]
	}
	if last := len(inner.Sub) - 1; inner.Sub[last].Op == syntax.OpEndText {
		inner.Sub = inner.Sub[:last]
	}
	return expand(inner)
}

func expand(tree *syntax.Regexp) (all []string) {
	switch tree.Op {
	case syntax.OpEmptyMatch:
		return []string{""}
	case syntax.OpLiteral:
		if tree.Flags&syntax.FoldCase == 0 {
			return []string{string(tree.Rune)}
		}
	case syntax.OpCharClass:
		return expandClass(tree.Rune)
	case syntax.OpCapture:
		return expand(tree.Sub[0])
	case syntax.OpAlternate:
		room := maxNameBytes
		for _, sub := range tree.Sub {
			more := expand(sub)
			if all = append(all, more...); more == nil || len(all) > maxNames || bytesOf(more) > room {
				return nil
			}
			room -= bytesOf(more)
		}
	case syntax.OpConcat:
		return expandSequence(tree.Sub)
	default:
	}
	return all
}

func bytesOf(names []string) (total int) {
	for _, name := range names {
		total += len(name)
	}
	return total
}

func expandClass(ranges []rune) (all []string) {
	const most = 62
	for pair := range slices.Chunk(ranges, 2) {
		for r := pair[0]; r <= pair[1]; r++ {
			if all = append(all, string(r)); len(all) > most {
				return nil
			}
		}
	}
	return all
}

func expandSequence(parts []*syntax.Regexp) []string {
	const mostParts = 16 // Each copies all the names so far.
	if len(parts) > mostParts {
		return nil
	}
	heads := []string{""}
	for _, part := range parts {
		tails := expand(part)
		if tails == nil || len(heads)*len(tails) > maxNames || bytesOf(heads)*len(tails)+bytesOf(tails)*len(heads) > maxNameBytes {
			return nil
		}
		joined := make([]string, 0, len(heads)*len(tails))
		for _, head := range heads {
			for _, tail := range tails {
				joined = append(joined, head+tail)
			}
		}
		heads = joined
	}
	return heads
}
