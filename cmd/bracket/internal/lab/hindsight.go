package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"halden.example/bracket/internal/lab/hindsight"
	"halden.example/bracket/internal/lab/workload"
)

type hindsightCommand struct {
	Workload string `help:"Workload folder." required:"" type:"existingdir" placeholder:"DIR"`
	Rounds   int    `help:"Rounds of price adjustment. More give a tighter bound." default:"60"`
	JSON     bool   `help:"Print JSON."`
}

func (c *hindsightCommand) Run(ctx context.Context) error {
	if c.Rounds < 1 {
		return errors.New("--rounds must be 1 or more")
	}
	w, err := workload.Open(c.Workload)
	if err != nil {
		return err
	}
	bounds, err := hindsight.Solve(ctx, w, c.Rounds)
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(bounds)
	}
	total := 0.0
	for _, b := range bounds {
		total += b.AtLeast
		fmt.Printf("%s: at least %.0f; the last plan costs %.0f and is %.1f%% too wide\n", b.Quantity, b.AtLeast, b.PlanCost, 100*b.PlanExcess)
	}
	fmt.Printf("Sensor cost per second, with hindsight and fixed bands: at least %.0f\n", total)
	return nil
}
