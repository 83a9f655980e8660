package autoscale

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/autoscaling"
	"github.com/aws/aws-sdk-go-v2/service/autoscaling/types"
)

// marketTag marks a group of nodes, as spot or on-demand. Gateways' groups may share their prefix, and lack it.
const marketTag = "spotkv-market"

// clusterTag has a Group's Cluster.
const clusterTag = "spotkv-cluster"

// AWS is a Cloud of the Auto Scaling groups whose names have a prefix, and that have the marketTag.
type AWS struct {
	Client *autoscaling.Client
	Prefix string
}

// Groups implements Cloud.
func (a AWS) Groups(ctx context.Context) (groups []Group, err error) {
	pages := autoscaling.NewDescribeAutoScalingGroupsPaginator(a.Client, &autoscaling.DescribeAutoScalingGroupsInput{
		Filters: []types.Filter{{Name: aws.String("tag-key"), Values: []string{marketTag}}},
	})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, described := range page.AutoScalingGroups {
			group, market := groupOf(described)
			switch {
			case !strings.HasPrefix(group.Name, a.Prefix) || market == "" || described.Status != nil: // a status means that it is being deleted
			case !isOnePool(described):
				return nil, fmt.Errorf("the group %q must be in one zone, and its size must count machines", group.Name)
			case market == "spot" || market == "on-demand":
				groups = append(groups, group)
			default:
				return nil, fmt.Errorf("the tag %s of the group %q is %q, but must be spot or on-demand", marketTag, group.Name, market)
			}
		}
	}
	if len(groups) == 0 {
		return nil, fmt.Errorf("no Auto Scaling group of this region starts with %q and has the tag %s", a.Prefix, marketTag)
	}
	return namedBy(a.Prefix, groups), nil
}

// namedBy leaves out the groups of other labels, if a prefix is a cluster's label and a dash. That holds even while no group has a node.
func namedBy(prefix string, groups []Group) []Group {
	named := func(g Group) bool { return g.Cluster != "" && g.Cluster+"-" == prefix }
	if !slices.ContainsFunc(groups, named) {
		return groups
	}
	return slices.DeleteFunc(groups, func(g Group) bool { return g.Cluster != "" && !named(g) })
}

// isOnePool is false of a group that AWS would even out over zones by ending machines, or whose machines have weights.
func isOnePool(described types.AutoScalingGroup) bool {
	weighted := slices.ContainsFunc(described.Instances, func(i types.Instance) bool { return cmp.Or(aws.ToString(i.WeightedCapacity), "1") != "1" })
	return len(described.AvailabilityZones) == 1 && !weighted && cmp.Or(aws.ToString(described.DesiredCapacityType), "units") == "units"
}

func groupOf(described types.AutoScalingGroup) (group Group, market string) {
	tags := map[string]string{}
	for _, tag := range described.Tags {
		tags[aws.ToString(tag.Key)] = aws.ToString(tag.Value)
	}
	market = tags[marketTag]
	group = Group{
		Name:     aws.ToString(described.AutoScalingGroupName),
		Cluster:  tags[clusterTag],
		OnDemand: market == "on-demand",
		Size:     int(aws.ToInt32(described.DesiredCapacity)),
		Min:      int(aws.ToInt32(described.MinSize)),
		Max:      int(aws.ToInt32(described.MaxSize)),
	}
	for _, instance := range described.Instances {
		if countsTowardSize(instance.LifecycleState) {
			group.Machines = append(group.Machines, aws.ToString(instance.InstanceId))
		}
	}
	return group, market
}

func countsTowardSize(state types.LifecycleState) bool {
	stage, _, _ := strings.Cut(string(state), ":")
	return slices.Contains([]types.LifecycleState{
		types.LifecycleStatePending, types.LifecycleStateInService, types.LifecycleStateReplacingRootVolume, types.LifecycleStateRootVolumeReplaced,
	}, types.LifecycleState(stage))
}

// once turns the library's retries off for a change. A repeat of one whose answer was lost could lower the size again,
// or undo a later order, and AWS would then end a machine of its own choice. The next round looks before it repeats.
func once(o *autoscaling.Options) { o.Retryer = aws.NopRetryer{} }

// current looks again just before a change, since AWS has no conditional ones and another autoscaler may have acted.
func (a AWS) current(ctx context.Context, name string) (Group, error) {
	found, err := a.Client.DescribeAutoScalingGroups(ctx, &autoscaling.DescribeAutoScalingGroupsInput{AutoScalingGroupNames: []string{name}})
	if err != nil {
		return Group{}, err
	}
	if len(found.AutoScalingGroups) != 1 {
		return Group{}, fmt.Errorf("the group %q is gone", name)
	}
	group, _ := groupOf(found.AutoScalingGroups[0])
	return group, nil
}

// Grow implements Cloud.
func (a AWS) Grow(ctx context.Context, name string, size int) error {
	group, err := a.current(ctx, name)
	if err != nil || group.Size >= size {
		return err
	}
	_, err = a.Client.SetDesiredCapacity(ctx, &autoscaling.SetDesiredCapacityInput{AutoScalingGroupName: &name, DesiredCapacity: aws.Int32(int32(size))}, once)
	return err
}

// Remove implements Cloud.
func (a AWS) Remove(ctx context.Context, name, machine string) error {
	group, err := a.current(ctx, name)
	if err != nil || !slices.Contains(group.Machines, machine) {
		return err
	}
	_, err = a.Client.TerminateInstanceInAutoScalingGroup(ctx, &autoscaling.TerminateInstanceInAutoScalingGroupInput{
		InstanceId: &machine, ShouldDecrementDesiredCapacity: aws.Bool(true),
	}, once)
	return err
}
