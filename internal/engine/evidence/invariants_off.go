//go:build !invariants

package evidence

type lastCheck struct{}

// CheckCaches does nothing without the build tag "invariants".
func (*Store) CheckCaches() {}
