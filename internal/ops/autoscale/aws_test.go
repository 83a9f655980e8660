package autoscale

import (
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/autoscaling"
)

const describedGroup = `<DescribeAutoScalingGroupsResponse><DescribeAutoScalingGroupsResult><AutoScalingGroups><member>
<AutoScalingGroupName>shop-0</AutoScalingGroupName><DesiredCapacity>3</DesiredCapacity><Instances>
<member><InstanceId>i-1</InstanceId><LifecycleState>InService</LifecycleState></member>
<member><InstanceId>i-2</InstanceId><LifecycleState>Pending:Wait</LifecycleState></member>
<member><InstanceId>i-3</InstanceId><LifecycleState>ReplacingRootVolume:Wait</LifecycleState></member>
<member><InstanceId>i-4</InstanceId><LifecycleState>Terminating:Wait</LifecycleState></member>
<member><InstanceId>i-5</InstanceId><LifecycleState>Standby</LifecycleState></member>
</Instances></member></AutoScalingGroups></DescribeAutoScalingGroupsResult></DescribeAutoScalingGroupsResponse>`

// unsureAWS describes one group, and answers every change with an error that leaves its outcome open. It dials nothing.
type unsureAWS struct{ changes []string }

func (u *unsureAWS) Do(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	form, _ := url.ParseQuery(string(body))
	if form.Get("Action") == "DescribeAutoScalingGroups" {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(describedGroup))}, nil
	}
	u.changes = append(u.changes, form.Get("Action"))
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
}

func (u *unsureAWS) driver() AWS {
	return AWS{Client: autoscaling.New(autoscaling.Options{Region: "here", Credentials: aws.AnonymousCredentials{}, HTTPClient: u})}
}

func TestAChangeIsNotRepeatedWithoutAnotherLook(t *testing.T) {
	cloud := &unsureAWS{}
	if cloud.driver().Remove(t.Context(), "shop-0", "i-1") == nil || cloud.driver().Grow(t.Context(), "shop-0", 4) == nil {
		t.Error("a failed change gave no error")
	}
	if !slices.Equal(cloud.changes, []string{"TerminateInstanceInAutoScalingGroup", "SetDesiredCapacity"}) {
		t.Errorf("AWS was asked for %v", cloud.changes)
	}
}

func TestAGroupsMachinesAreThoseThatCountTowardItsSize(t *testing.T) {
	group, err := new(unsureAWS).driver().current(t.Context(), "shop-0")
	if err != nil || !slices.Equal(group.Machines, []string{"i-1", "i-2", "i-3"}) {
		t.Errorf("got %v and %v", group.Machines, err)
	}
}

func TestAPrefixThatNamesALabelLeavesOutTheOtherLabels(t *testing.T) {
	for prefix, want := range map[string]int{"shop-": 2, "sho": 3} {
		groups := []Group{{Name: "shop-0", Cluster: "shop"}, {Name: "shop-1"}, {Name: "shop-dev-0", Cluster: "shop-dev"}}
		if got := namedBy(prefix, slices.Clone(groups)); len(got) != want || got[0].Name != "shop-0" || got[1].Name != "shop-1" {
			t.Errorf("%q gives %v", prefix, got)
		}
	}
}
