package registry

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/standing"
)

const maxAlertLabels, maxAlertLabelBytes = 16, 200

var (
	alertLabelName = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9_]{0,63}$`)
	// ownLabels are set by Bracket, by its alert rules, or by the programs that run those.
	ownLabels = []string{"question", "group", "part", "sensor", "severity", "site", "job", "instance", "alertname", "alertstate", "alertgroup"}
)

func checkAlert(q *api.Standing) error {
	switch {
	case q.Severity != "" && !slices.Contains(standing.Severities, q.Severity):
		return fmt.Errorf("severity must be critical, warning or info, not %.40q", q.Severity)
	case q.ClearMargin < 0:
		return errors.New("clear_margin must not be negative: it is a distance inside the limit, on whichever side that is")
	case len(q.Labels) > maxAlertLabels:
		return fmt.Errorf("a question may have %d labels, not %d", maxAlertLabels, len(q.Labels))
	}
	for _, name := range slices.Sorted(maps.Keys(q.Labels)) {
		switch value := q.Labels[name]; {
		case !alertLabelName.MatchString(name):
			return fmt.Errorf("the label name %.70q must be 1 to 64 letters, digits and underscores, starting with a letter", name)
		case slices.Contains(ownLabels, name) || strings.HasPrefix(name, "exported_"):
			return fmt.Errorf("the label %q is one that Bracket or Prometheus gives an alert, so choose another name", name)
		case value == "" || len(value) > maxAlertLabelBytes || strings.ContainsFunc(value, unicode.IsControl):
			return fmt.Errorf("the label %q needs a value of 1 to %d bytes, on one line", name, maxAlertLabelBytes)
		}
	}
	return nil
}
