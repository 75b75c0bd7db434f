package opcua

import (
	"fmt"
	"testing"

	"halden.example/bracket/internal/model/inventory/source"
)

func TestSmallControllerHasItsTurnSoonWhicheverEndOfItsNamesDiffers(t *testing.T) {
	const many = 64
	// Where names tell nothing, it must still have a turn.
	for form, longest := range map[string]int{"s=plc%[1]c.tag%[2]d": 4, "s=tag%[2]d.plc%[1]c": 8, "i=%[2]d": 4 * many} {
		q := &opcuaRequest{failedAt: map[int]int{}}
		for point := range many + 1 {
			q.nodes = append(q.nodes, source.Node{ID: fmt.Sprintf(form, 'A'+point/many, point)})
			q.suspects = append(q.suspects, suspects{points: []int{point}})
		}
		for q.failures < 1000 {
			q.scout()
			next := q.suspects[0]
			q.suspects, q.failures = append(q.suspects[1:], next), q.failures+1
			if q.failedAt[next.points[0]] = q.failures; q.failures-q.failedAt[many] >= longest {
				t.Fatalf("%s waited for %d turns", q.nodes[many].ID, longest)
			}
		}
	}
}
