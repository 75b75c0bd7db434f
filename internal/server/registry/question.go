package registry

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"halden.example/bracket/api"
)

const (
	maxQuestions = 10_000
	// maxRoundsPerS is what one server can ask by itself, as the last one of its cluster to be ready may have to.
	maxRoundsPerS = 10_000
	maxForMs      = 24 * 60 * 60 * 1000
)

// Question finds a standing question by its name.
func (s *State) Question(name string) (*api.Standing, bool) {
	i, found := findQuestion(s.Questions, name)
	if !found {
		return nil, false
	}
	return &s.Questions[i], true
}

// EditionOf names a question's settings, so that a caller can ask for a change only if they are still those that it saw.
func EditionOf(q *api.Standing) string {
	settings, _ := json.Marshal(q) // What the registry holds is also written to backups.
	sum := sha256.Sum256(settings)
	return hex.EncodeToString(sum[:8])
}

func findQuestion(questions []api.Standing, name string) (int, bool) {
	return slices.BinarySearchFunc(questions, name, func(q api.Standing, name string) int { return strings.Compare(q.Name, name) })
}

// questionsAfter leaves the state's own list as it is.
func (s *State) questionsAfter(c *Change) []api.Standing {
	if len(c.PutQuestions) == 0 && c.RemoveQuestion == "" {
		return s.Questions
	}
	next := slices.DeleteFunc(slices.Clone(s.Questions), func(q api.Standing) bool { return q.Name == c.RemoveQuestion })
	for _, q := range c.PutQuestions {
		if i, found := findQuestion(next, q.Name); found {
			next[i] = q
		} else {
			next = slices.Insert(next, i, q)
		}
	}
	return next
}

// CheckQuestions says what is wrong with the standing questions that a change puts, apart from their queries.
func (s *State) CheckQuestions(c *Change) error {
	for _, q := range c.PutQuestions {
		switch {
		case !plainName.MatchString(q.Name):
			return fmt.Errorf("the name %.70q must be 1 to 64 letters, digits and . _ @ -, starting with a letter or digit", q.Name)
		case q.EveryMs < api.MinEveryMs || q.EveryMs > api.MaxEveryMs:
			return fmt.Errorf("every_ms must be from %d to %d, not %d", api.MinEveryMs, api.MaxEveryMs, q.EveryMs)
		case q.ForMs < 0 || q.ForMs > maxForMs:
			return fmt.Errorf("for_ms must be from 0 to %d, which is a day, not %d", maxForMs, q.ForMs)
		}
		if err := checkAlert(&q); err != nil {
			return err
		}
	}
	next, rounds := s.questionsAfter(c), 0.0
	for i := range next {
		rounds += 1000 / float64(next[i].EveryMs)
	}
	if len(next) > maxQuestions || rounds > maxRoundsPerS {
		return fmt.Errorf("a site may have %d standing questions, asked %d times a second in all", maxQuestions, maxRoundsPerS)
	}
	return nil
}
