package prospect

import "math"

const (
	// forecastSteps is how finely a forecast tells widths apart.
	forecastSteps = 16
	// An outcome is taken to reach so many standard deviations past its mean.
	outcomeDeviations = 2
)

// Outcome is some widths that lie close together.
type Outcome struct {
	Chance                 float64
	widest, mean, variance float64
}

// Width is what nearly all of them are within. Among many narrow blockers the widest is that of all being missing, which hardly ever happens.
func (o Outcome) Width() float64 {
	return min(o.widest, o.mean+outcomeDeviations*math.Sqrt(o.variance))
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
	f.merge(Outcome{1, least, least, 0})
	return f
}

// Add takes in a blocker that adds a width unless it is heard, which is independent of the others.
func (f *Forecast) Add(width, chanceOfHearing float64) {
	before := f.Outcomes
	clear(f.Outcomes[:])
	for _, o := range before {
		f.merge(Outcome{o.Chance * chanceOfHearing, o.widest, o.mean, o.variance})
		f.merge(Outcome{o.Chance * (1 - chanceOfHearing), o.widest + width, o.mean + width, o.variance})
	}
}

// ChanceWithin is the chance of an outcome that is no wider.
func (f *Forecast) ChanceWithin(width float64) (chance float64) {
	for _, o := range f.Outcomes {
		if o.Width() <= width {
			chance += o.Chance
		}
	}
	return chance
}

// OrAllHeard allows for a chance that the blockers so far have one cause, which ends in time.
func (f *Forecast) OrAllHeard(chance float64) {
	for i := range f.Outcomes {
		f.Outcomes[i].Chance *= 1 - chance
	}
	f.merge(Outcome{chance, f.least, f.least, 0})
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
	share, gap := o.Chance/into.Chance, o.mean-into.mean
	into.mean += share * gap
	into.variance = (1-share)*(into.variance+share*gap*gap) + share*o.variance
	into.widest = max(into.widest, min(o.widest, f.most))
}
