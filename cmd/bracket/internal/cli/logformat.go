package cli

import (
	"io"
	"log/slog"
)

// LogFlags is embedded by the commands that run as a site's services.
type LogFlags struct {
	LogFormat string `enum:"text,json" default:"text" env:"BRACKET_LOG_FORMAT" help:"text, or json for one object on each line of the log."`
}

// WriteJSON makes every later message of the program one JSON object. Call it before there are any.
func (q *LogQueue) WriteJSON() {
	q.json = true
	slog.SetDefault(jsonLog(q))
}

func jsonLog(w io.Writer) *slog.Logger { return slog.New(slog.NewJSONHandler(w, nil)) }
