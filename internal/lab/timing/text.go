package timing

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"halden.example/bracket/internal/lab/launch"
)

// mostClasses keeps the text short when queries have many deadlines.
const mostClasses = 20

var roles = []launch.Role{launch.Server, launch.Field, launch.Sender}

// String is for a person.
func (t *Table) String() string {
	var text strings.Builder
	out := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(out, "Phases, in milliseconds. Up to the 90%% point, each role's cores are in percent computing/sending/on disk/stolen/idle. A round trip is %.2f ms.\n", t.TripMs)
	fmt.Fprintln(out, "phase\tat s\thosts\tlimit\thalf\t90%\tlast\tservers\tfield\tsenders")
	for _, p := range t.Phases {
		fmt.Fprintf(out, "%s\t%.1f\t%d\t%.1f\t%.0f\t%.0f\t%.0f\t%s\n", p.Name, p.AtS, p.Hosts, p.LimitMs, p.HalfMs, p.NinetyMs, p.LastMs, p.Cores)
	}
	fmt.Fprintf(out, "steady, for %.0f s\t\t\t\t\t\t\t%s\n", t.SteadyS, t.Steady)
	fmt.Fprintln(out, "\nThe last host of each phase, and the median one.")
	for _, p := range t.Phases {
		if p.Hosts > 1 {
			fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", p.Name, p.Last[0], p.Median, p.tail())
		}
	}
	fmt.Fprintln(out, "\nQueries, in milliseconds. The waits are the means of the middle tenth, and of the slowest 1%.")
	fmt.Fprintf(out, "kind\tqueries\t\tlimit\ttook\t%s\n", strings.Join(waitNames, "\t"))
	for _, c := range t.Requests[:min(len(t.Requests), mostClasses)] {
		if c.DeadlineMs > 0 {
			c.Kind += fmt.Sprintf(" in %d", c.DeadlineMs)
		}
		fmt.Fprintf(out, "%s\t%d\tp50\t%s\n\t\tp99\t%s\n", c.Kind, c.Queries, c.Typical, c.Slowest)
	}
	_ = out.Flush() // A Builder takes everything.
	return text.String()
}

func (p *Phase) tail() string {
	var names []string
	for _, f := range p.Last[1:] {
		names = append(names, f.Name)
	}
	tail := "before the last: " + strings.Join(names, " ")
	if p.Unfinished > 0 {
		tail += fmt.Sprintf("; %d NEVER finished", p.Unfinished)
	}
	return tail
}

func (f Finisher) String() string {
	text := fmt.Sprintf("%s: %.0f ms, %s", f.Name, f.TookMs, f.Cores)
	if f.Sensors > 0 {
		text += fmt.Sprintf(", %d sensors within %.0f ms", f.Sensors, f.SlowestTripMs)
	}
	if f.Fault != "" {
		text += ", FAULT: " + f.Fault
	}
	return text
}

func (c Cores) String() string {
	if c == (Cores{}) {
		return "-"
	}
	return fmt.Sprintf("%.0f/%.0f/%.0f/%.0f/%.0f", 100*c.Computing, 100*c.Sending, 100*c.OnDisk, 100*c.Stolen, 100*c.Idle)
}

func (r RoleCores) String() string {
	var cells []string
	for _, role := range roles {
		cells = append(cells, r[role].String())
	}
	return strings.Join(cells, "\t")
}

func (r Request) String() string {
	cells := []string{fmt.Sprintf("%.1f\t%.1f", r.LimitMs, r.Ms)}
	for _, name := range waitNames {
		if wait, waited := r.Waits[name]; waited {
			cells = append(cells, fmt.Sprintf("%.1f", wait))
		} else {
			cells = append(cells, "-")
		}
	}
	return strings.Join(cells, "\t")
}
