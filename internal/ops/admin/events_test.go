package admin

import "testing"

func TestARebuiltShardGetsTheLatestEventSettingOfAnyCell(t *testing.T) {
	f := newFleet(t, twoCells, 3, 4, 5)
	plan, err := f.Recover(t.Context(), RecoverOptions{Lost: []string{"m3", "m4", "m5"}, AcceptDataLoss: true, AreOff: true})
	if err != nil {
		t.Fatal(err)
	}
	if setting := plan.Repairs[0].Rebuild.Notifying; setting == nil || setting.Kinds != 7 {
		t.Errorf("it got %+v", setting)
	}
	if !plan.Repairs[0].Rebuild.Shut {
		t.Error("it is open, though the cluster follows another server")
	}
}
