package lab

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/lab/estimate"
	"halden.example/bracket/internal/model/inventory/sheet"
)

type estimateCommand struct {
	Inventory string        `arg:"" type:"existingfile" help:"The site's sensors."`
	Export    string        `arg:"" type:"existingfile" help:"A historian's CSV: columns time, tag and value, or time and one for each sensor."`
	Questions []string      `arg:"" sep:"none" help:"Such as 'sum(load) within 2%' or 'max(temperature) > 110 every 5s'."`
	Every     time.Duration `default:"1s" help:"Time between the replies to a question that does not say."`
	Deadline  time.Duration `default:"1s" help:"Time allowed for each reply."`
	Deadband  float64       `default:"1" placeholder:"PERCENT" help:"The move, in percent of a sensor's range, that the deadband reports. The default is 1."`
	Skip      time.Duration `help:"Begin this far into the export."`
	For       time.Duration `help:"How much to replay. The default is an hour, or less for a large site."`
}

var questionWords = regexp.MustCompile(`^(?s)(.*?)(?:\s+within\s+([^\s"]+))?(?:\s+every\s+([^\s"]+))?\s*$`)

func (c *estimateCommand) question(text string) (q estimate.Question, err error) {
	words := questionWords.FindStringSubmatch(text)
	q = estimate.Question{Request: api.Request{Query: words[1], DeadlineMs: int(c.Deadline.Milliseconds())}, Every: c.Every}
	if words[2] != "" {
		err = q.Accuracy.UnmarshalText([]byte(words[2]))
	}
	if err == nil && words[3] != "" {
		q.Every, err = time.ParseDuration(words[3])
	}
	return q, err
}

func (c *estimateCommand) Run(ctx context.Context) (err error) {
	questions := make([]estimate.Question, len(c.Questions))
	for i, text := range c.Questions {
		if questions[i], err = c.question(text); err != nil {
			return fmt.Errorf("%.100s: %w", text, err)
		}
	}
	if !(c.Deadband >= 0 && c.Deadband <= 100) {
		return fmt.Errorf("--deadband must be from 0 to 100, not %v", c.Deadband)
	}
	sensors, err := sheet.ReadFile(c.Inventory)
	if err != nil {
		return err
	}
	file, err := os.Open(c.Export)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	export, err := estimate.ReadExport(file, sensors)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Export, err)
	}
	result, err := estimate.Run(ctx, sensors, export, questions, estimate.Options{Skip: c.Skip, Length: c.For, Deadband: c.Deadband / 100})
	if err != nil {
		return err
	}
	fmt.Printf("Replayed %v of the export's %v, for %d sensors at %d stations.\n", result.Length, export.Length, result.Sensors, result.Stations)
	printCaveats(sensors.Len(), export, result)
	c.printRates(result)
	return nil
}

func printCaveats(sensors int, export *estimate.Export, r *estimate.Result) {
	if n := sensors - r.Sensors - r.Late; n > 0 {
		fmt.Printf("%d of the inventory's sensors have no readings, and are left out of every question and figure.\n", n)
	}
	if r.Late > 0 {
		fmt.Printf("%d of the inventory's sensors have readings only from a later time, and are left out of every question and figure. Use --skip to begin there.\n", r.Late)
	}
	if n := len(r.FalseRates); n > 0 {
		fmt.Printf("%d sensors change faster than their max_rate, such as %.40q. They are replayed as periodic, with no rate. Correct their rows.\n", n, r.FalseRates[0])
	}
	if n := len(export.Strangers); n > 0 {
		fmt.Printf("%d of the export's names are not in the inventory, such as %.40q.\n", n, export.Strangers[0])
	}
	if n := len(export.Unread); n > 0 {
		fmt.Printf("%d of the export's columns were not read: %s. To have bad readings left out, give each reading a row, with a column named quality.\n",
			n, strings.Join(export.Unread[:min(n, cli.ShownRows)], ", "))
	}
	if export.Lead > 0 {
		fmt.Printf("The export's earliest row is %v before its readings begin. Such rows give only starting values.\n", export.Lead)
	}
	if export.Bad > 0 {
		fmt.Printf("%d of the %d readings are bad or not numbers, such as %s. That sensor then stands at its limits.\n", export.Bad, export.Readings, export.FirstBad)
	}
	if export.Overlaid > 0 {
		fmt.Printf("%d readings have the same sensor and time as another, and only the last is used. Have the times lost their seconds, or does summer time end?\n", export.Overlaid)
	}
	if export.Repeating > 0 {
		fmt.Printf("The times of %d sensors step back by about an hour. If summer time ends there, two hours are shuffled together, "+
			"so the cost is too high and sound rates look broken. Export the times in UTC, or with offsets.\n", export.Repeating)
	}
	if export.Silence > 0 {
		fmt.Printf("The export has no row for %v, in which every value is taken to stand still. Is a part missing, or does summer time begin?\n", export.Silence)
	}
	if r.Gap >= 2 {
		fmt.Printf("The export has one reading in about %.0f samples. If values move between them, Bracket and the deadband cost more than this.\n", r.Gap)
	}
}

func (c *estimateCommand) printRates(r *estimate.Result) {
	row := func(name string, rates estimate.Rates) []any {
		const secondsInMonth = 30 * 24 * 3600
		return []any{
			name, fmt.Sprintf("%.2f", rates.Contacts), fmt.Sprintf("%.2f", rates.Cost), fmt.Sprintf("%.1f%%", 100*rates.Cost/r.Streaming.Cost),
			fmt.Sprintf("%.1f", rates.Bytes), fmt.Sprintf("%.0f", rates.Bytes*secondsInMonth/1e6),
		}
	}
	cli.PrintTable(strings.Join([]string{"", "CONTACTS/S", "FIELD COST/S", "OF STREAMING", "BYTES/S", "MB/MONTH"}, "\t"), [][]any{
		row("Bracket", r.Bracket), row(fmt.Sprintf("deadband of %v%%", c.Deadband), r.Deadband), row("streaming", r.Streaming),
	})
	var answered [][]any
	for i, text := range c.Questions {
		answered = append(answered, []any{fmt.Sprintf("%.1f%%", 100*r.Answered[i]), text})
	}
	cli.PrintTable("ANSWERED\tQUESTION", answered)
	fmt.Println("\nBracket's cost includes its stations' vouches. A deadband has none, so it cannot tell a steady sensor from a dead one,")
	fmt.Println("and its error is whatever its band allows. Bytes leave out TCP and TLS.")
}
