package publish

import (
	"fmt"
	"log/slog"
	"slices"

	"halden.example/bracket/internal/server/publish/board"
)

// Missing returns an error for the first row that is unknown for one of these causes, which are NoQuestion and NoGroup,
// or that names a unit which its answer lacks.
func (f *Follower) Missing(causes ...board.Cause) error {
	for _, row := range f.rows {
		if reading, _ := f.Read(row.Point); slices.Contains(causes, reading.Cause) {
			return row.explain(reading.Cause)
		} else if err := row.checkMeasure(reading.Unit); err != nil {
			return err
		}
	}
	return nil
}

func (r Row) explain(cause board.Cause) error {
	switch {
	case cause == board.NoQuestion:
		return fmt.Errorf("line %d: there is no standing question named %.80q; `bracket question list` shows those that there are", r.Line, r.Question)
	case r.Group == "":
		return fmt.Errorf("line %d: the question %s has groups, so name one in the column group", r.Line, r.Question)
	}
	return fmt.Errorf("line %d: the question %s has no group %.80q; `bracket question show %[2]s` shows those that it has", r.Line, r.Question, r.Group)
}

// missing has the lines whose question or group is gone, so that the log tells of each loss once.
type missing map[int]bool

func (m missing) report(f *Follower) {
	var lost []error
	for _, row := range f.rows {
		switch reading, _ := f.Read(row.Point); {
		case reading.Cause == "":
			delete(m, row.Line)
		case (reading.Cause == board.NoQuestion || reading.Cause == board.NoGroup) && !m[row.Line]:
			m[row.Line], lost = true, append(lost, row.explain(reading.Cause))
		}
	}
	if len(lost) > 0 {
		slog.Warn("some points name nothing, and are unknown", "points", len(lost), "first", lost[0])
	}
}
