package replay

import (
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

func replayed(t *testing.T, policy string) (*Result, string) {
	t.Helper()
	w, err := workload.Builtin(1, workload.Options{Scale: 0.02, Duration: 40 * time.Second, QPS: 200})
	testtool.Must(t, err)
	result, err := Run(t.Context(), w, Options{Policy: policy, ExplainEvery: 20})
	testtool.Must(t, err)
	var text strings.Builder
	testtool.Must(t, result.Print(&text))
	return result, text.String()
}

func TestReplayIsRepeatableAndKeepsThePromises(t *testing.T) {
	result, first := replayed(t, "")
	if _, second := replayed(t, ""); first != second {
		t.Errorf("two replays differ:\n%s\n%s", first, second)
	}
	if v := result.Verdict; v.Broken() > 0 || v.Answers < v.Queries*9/10 || v.Explained == 0 {
		t.Error(first)
	}
}

func TestStreamingCostsOneContactForEachSample(t *testing.T) {
	const sensors, seconds = 2000, 10
	result, text := replayed(t, "stream")
	if spent := result.Seconds[40].Since(result.Seconds[40-seconds]); spent.Pushes+spent.Probes < sensors*seconds || spent.Pushes+spent.Probes > sensors*seconds*1.01 {
		t.Error(text)
	}
}

func TestShapedPromisesCostLessThanAdaptiveWidths(t *testing.T) {
	cost := func(policy string) float64 {
		result, _ := replayed(t, policy)
		return result.Seconds[40].Since(result.Seconds[30]).SensorCost
	}
	if shaped, adaptive := cost("shaped"), cost("adaptive"); shaped > 0.8*adaptive {
		t.Errorf("shaped cost %g and adaptive %g", shaped, adaptive)
	}
}
