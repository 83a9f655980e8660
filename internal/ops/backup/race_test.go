package backup

import "testing"

// The second backup has found the place vacant just before the first one finishes.
func TestOpenBugTwoBackupsGetOnePlaceInABucketWithoutConditions(t *testing.T) {
	place := memoryBucket(t, false)
	sample(t, place, "first")
	err := newManifest(sampleSpec).fill(t.Context(), copyOf(nil), &unseeing{Storage: place}, &testOptions)
	m, unread := ReadManifest(t.Context(), place, testOptions)
	if must(t, unread); err == nil && m.ID != "first" {
		t.Skip("expected to fail: both backups succeeded, and the second has replaced the first (journal/bugs/output-overwritten.md)")
	}
	wantError(t, err, "already holds a backup")
}
