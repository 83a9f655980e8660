package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/spotkv/spotkv/internal/ops/follow"
)

func TestAChildsExitCodeIsNotPassedOn(t *testing.T) {
	autoscale := spotkv(t, "autoscale", "--seed", "127.0.0.1:1", "--dry-run", "--exec", "exit 7; :")
	autoscale.Env = append(autoscale.Env, "PATH="+os.Getenv("PATH"))
	said, _ := autoscale.CombinedOutput()
	if autoscale.ProcessState.ExitCode() != 1 || !strings.Contains(string(said), "exit status 7") {
		t.Errorf("it ended with %v, and said %s", autoscale.ProcessState, said)
	}
}

// test/secured checks the other metrics. It has no second cluster and no cloud.
func TestAlertsNameRealMetricsOfTheFollowerAndTheAutoscaler(t *testing.T) {
	metrics := prometheus.NewRegistry()
	registerRegionMetrics(metrics, &follow.Region{})
	registerPlanMetrics(metrics)
	families, err := metrics.Gather()
	if err != nil {
		t.Fatal(err)
	}
	served := map[string]bool{}
	for _, family := range families {
		served[family.GetName()] = true
	}
	for _, file := range []string{"deploy/alerts.yml", "deploy/dashboard.json", "docs/monitoring.md"} {
		text, err := os.ReadFile("../../" + file)
		if err != nil {
			t.Fatal(err)
		}
		for _, metric := range regexp.MustCompile(`spotkv_(follow|autoscaler)_[a-z_]+`).FindAllString(string(text), -1) {
			if !served[metric] {
				t.Errorf("%s names %s, which nothing serves", file, metric)
			}
		}
	}
}
