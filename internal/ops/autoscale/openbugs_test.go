package autoscale

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/autoscaling"
)

// worldAWS answers AWS's requests from a world. It dials nothing.
type worldAWS struct {
	*world
	// suspended is a group that launches nothing until it is resumed.
	suspended string
	// beforeEnding, unless it is nil, is called once, when a request to end a machine is on its way.
	beforeEnding func()
	// endings counts those requests, each of which asks for a lower size.
	endings int
}

func (a *worldAWS) driver() AWS {
	return AWS{Client: autoscaling.New(autoscaling.Options{Region: "here", Credentials: aws.AnonymousCredentials{}, HTTPClient: a})}
}

func (a *worldAWS) Do(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	form, _ := url.ParseQuery(string(body))
	action, group := form.Get("Action"), form.Get("AutoScalingGroupName")
	var result string
	switch action {
	case "DescribeAutoScalingGroups":
		result = a.describe(form.Get("AutoScalingGroupNames.member.1"))
	case "SetDesiredCapacity":
		a.group(group).Size, _ = strconv.Atoi(form.Get("DesiredCapacity"))
	case "ResumeProcesses":
		a.suspended, a.dry[group] = "", false
	case "TerminateInstanceInAutoScalingGroup":
		a.end(form.Get("InstanceId"))
	default:
		a.t.Errorf("AWS was asked for %s", action)
	}
	answer := fmt.Sprintf("<%[1]sResponse><%[1]sResult>%[2]s</%[1]sResult></%[1]sResponse>", action, result)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(answer))}, nil
}

func (a *worldAWS) end(machine string) {
	if meanwhile := a.beforeEnding; meanwhile != nil {
		a.beforeEnding = nil
		meanwhile()
	}
	a.endings++
	for _, g := range a.groups {
		_ = a.Remove(a.t.Context(), g.Name, machine) // which never fails
	}
}

// describe lists one group, or with no name all.
func (a *worldAWS) describe(only string) string {
	var text strings.Builder
	groups, _ := a.Groups(a.t.Context())
	for _, g := range groups {
		if only != "" && g.Name != only {
			continue
		}
		market := "spot"
		if g.OnDemand {
			market = "on-demand"
		}
		fmt.Fprintf(&text, "<member><AutoScalingGroupName>%s</AutoScalingGroupName><DesiredCapacity>%d</DesiredCapacity><MaxSize>%d</MaxSize>", g.Name, g.Size, g.Max)
		fmt.Fprintf(&text, "<AvailabilityZones><member>a</member></AvailabilityZones><Tags><member><Key>%s</Key><Value>%s</Value></member></Tags>", marketTag, market)
		if g.Name == a.suspended {
			text.WriteString("<SuspendedProcesses><member><ProcessName>Launch</ProcessName><SuspensionReason>Administrative</SuspensionReason></member></SuspendedProcesses>")
		}
		text.WriteString("<Instances>")
		for _, name := range g.Machines {
			fmt.Fprintf(&text, "<member><InstanceId>%s</InstanceId><LifecycleState>InService</LifecycleState></member>", name)
		}
		text.WriteString("</Instances></member>")
	}
	return "<AutoScalingGroups>" + text.String() + "</AutoScalingGroups>"
}

// machinesAfterADrought returns how many a pool has, an hour after AWS has machines for it again.
func machinesAfterADrought(t *testing.T, suspends bool) (count int) {
	synctest.Test(t, func(t *testing.T) {
		const pool = "spot0"
		w := newWorld(t)
		cloud, loop := &worldAWS{world: w}, w.newLoop()
		loop.Cloud = cloud.driver()
		w.dry[pool] = true
		w.reclaim(w.in(pool))
		w.run(15*time.Minute, loop)
		if suspends {
			cloud.suspended = pool
		} else {
			w.dry[pool] = false
		}
		w.run(time.Hour, loop)
		count = len(w.in(pool))
	})
	return count
}

// AWS may suspend a group whose launches have failed for a day.
func TestOpenBugAGroupThatAWSHasSuspendedStaysDry(t *testing.T) {
	if machinesAfterADrought(t, false) == 0 {
		t.Fatal("the pool stays empty with no suspension too")
	}
	if machinesAfterADrought(t, true) == 0 {
		t.Skip("expected to fail (journal/autoscaler.md): the pool is still empty an hour after the drought")
	}
	t.Error("the bug no longer shows: make this an ordinary test")
}

// endingsOfTwoAutoscalers has two end the same machine, and returns how often AWS is asked to lower the size for it.
func endingsOfTwoAutoscalers(t *testing.T, together bool) (endings int) {
	synctest.Test(t, func(t *testing.T) {
		cloud := &worldAWS{world: newWorld(t)}
		spare := cloud.in("spot0")[0]
		spare.Replicas = 0
		remove := func() {
			err := cloud.driver().Remove(t.Context(), "spot0", spare.Name)
			if err != nil {
				t.Error(err)
			}
		}
		if together {
			cloud.beforeEnding = remove
		} else {
			remove()
		}
		remove()
		endings = cloud.endings
	})
	return endings
}

// AWS does not promise that the second request leaves the size alone. A size that is too low costs a machine of its choice.
func TestOpenBugTwoAutoscalersEachLowerASizeForOneMachine(t *testing.T) {
	if endings := endingsOfTwoAutoscalers(t, false); endings != 1 {
		t.Fatalf("one after the other, they asked %d times", endings)
	}
	if endings := endingsOfTwoAutoscalers(t, true); endings > 1 {
		t.Skipf("expected to fail (journal/autoscaler.md): AWS was asked %d times to lower the size", endings)
	}
	t.Error("the bug no longer shows: make this an ordinary test")
}
