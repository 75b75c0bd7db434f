package httpapi

import (
	"context"
	"testing"
)

func TestSharedRevocationsAreNotRecordedAsConfirmed(t *testing.T) {
	inTrouble(t, func(_ context.Context, _ []byte, everyMember bool) error {
		if everyMember {
			t.Error("it was to be recorded as on every disk")
		}
		return nil
	}, func(t *testing.T, h *Handler, _ *stuckEngine) {
		err := h.Perform(t.Context(), &Call{Operation: revokeOperation, Body: []byte(`["1f"]`)}).into(new(Changed))
		if err != nil || !h.Registry.State().Revokes("1f") {
			t.Errorf("it was not revoked: %v", err)
		}
	})
}
