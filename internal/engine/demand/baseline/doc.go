// Package baseline holds the published and the customary policies, which the default is measured against.
//
// # Settings
//
// docs/field-cost.md says what each policy does. Under filters and star, a sensor that is in no recurring sum follows adaptive.
//
// Settings follow the policy's name, as in adaptive:alpha=0.3,theta=0.5, and a bare number is taken for the first.
// Each setting below is followed by its default.
//
// adaptive has these settings. filters and star take them too, after their own.
//
//   - alpha: 1. Each step changes the width by a factor of 1 + alpha.
//   - theta: 1. The number of probes for each push, once the width has settled.
//   - first: 0.01. The first width, as a share of the range.
//   - least, most: 10⁻⁶, 2. The bounds on the width, as shares of the range.
//
// filters has these of its own.
//
//   - shrink: 0.05. The share of a new band's width that it loses in each period.
//   - period: 5. The seconds between adjustments.
//   - growth: 1. The most that a band gains in a period, in even shares of the budget. The published method has inf.
//   - notify: 4. Growth by a smaller factor than this waits for the sensor's next contact. The published method has 1.
//   - budget: 1. The total of a sum's widths, as a multiple of its accuracy. Probes make up for any excess.
//   - asks: 3. How often a sum must be asked at an accuracy, within 30 s, for its bands to be fitted to that accuracy.
//
// star has these.
//
//   - budget: 1.2. The same as for filters.
//   - period: 1. The seconds between one sharing out and the next.
//   - notify: 3. A band that is this many times as wide as its share is narrowed, at the cost of a contact.
//   - asks: 3. The same as for filters.
package baseline
