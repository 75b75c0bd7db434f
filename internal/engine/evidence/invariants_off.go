//go:build !invariants

package evidence

type lastCheck struct{} //nolint:unused // Only the other build fills it.

// CheckCaches does nothing without the build tag "invariants".
func (*Store) CheckCaches() {}
