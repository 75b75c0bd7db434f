package prospect

// forecastSteps is how finely a forecast tells widths apart.
const forecastSteps = 16

// Outcome is some widths that lie close together.
type Outcome struct {
	Chance float64
	// Widest is the greatest of them.
	Widest float64
	mean   float64
}

// Forecast is the chances of the widths that some blockers will take in the end, in rising order.
// It leaves out those that are too wide for any answer, so its chances may add up to less than one.
type Forecast struct {
	Outcomes [forecastSteps + 1]Outcome
	// least is the width if all are heard, and most the greatest that is kept.
	least, most float64
}

// NewForecast is of blockers that take least for certain.
func NewForecast(least, most float64) Forecast {
	f := Forecast{least: least, most: most}
	f.merge(Outcome{1, least, least})
	return f
}

// Add takes in a blocker that adds a width unless it is heard, which is independent of the others.
func (f *Forecast) Add(width, chanceOfHearing float64) {
	before := f.Outcomes
	clear(f.Outcomes[:])
	for _, o := range before {
		f.merge(Outcome{o.Chance * chanceOfHearing, o.Widest, o.mean})
		f.merge(Outcome{o.Chance * (1 - chanceOfHearing), o.Widest + width, o.mean + width})
	}
}

// OrAllHeard allows for a chance that the blockers so far have one cause, which ends in time.
func (f *Forecast) OrAllHeard(chance float64) {
	for i := range f.Outcomes {
		f.Outcomes[i].Chance *= 1 - chance
	}
	f.merge(Outcome{chance, f.least, f.least})
}

func (f *Forecast) merge(o Outcome) {
	if o.Chance == 0 || !(o.mean <= f.most) {
		return
	}
	into := &f.Outcomes[0]
	if share := (o.mean - f.least) / (f.most - f.least); share > 0 {
		into = &f.Outcomes[min(1+int(share*forecastSteps), forecastSteps)]
	}
	into.Chance += o.Chance
	into.mean += (o.mean - into.mean) * (o.Chance / into.Chance)
	into.Widest = max(into.Widest, min(o.Widest, f.most))
}
