package standing

// hasOldLimits reports whether a result may have been judged by a number that has since changed.
// Such a result is no longer shown, and its question is asked again at once. Its alarms and its runs of yes go on until then.
func (b *Scheduler) hasOldLimits(e *entry, r *result) bool {
	return e.namedLimit && r != nil && r.Reply != nil && r.Reply.InventoryVersion < b.groupsVersion
}
