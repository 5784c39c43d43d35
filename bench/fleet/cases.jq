# The cases of --case; docs/benchmark.md describes them.
# $fleet and $full_scale are arrays that hold those workloads.

def select_group($name): first(.repositories[], .volumes[] | select(.name == $name));

def create_repositories($name; $count; $size):
  {name: $name, count: $count, placement: "SOURCE", refCount: 2, incompressibleFraction: 0.8, size: $size};

def create_volumes($name; $count; $logical_size; $size):
  {name: $name, count: $count, placement: "SOURCE", logicalSize: $logical_size, dataSize: $size};

def create_fixed_size($size): {"0": $size, "1": $size};

def replace_source($repositories; $volumes):
  .repositories |= $repositories + map(select(.placement == "OTHERS")) | .volumes = $volumes;

# About 1 GiB with the proportions of the fleet workload.
def reduce_bytes:
  replace_source(
    [(select_group("deltas-large") | .refCount = 450 | .size = create_fixed_size("60MiB")),
     (select_group("deltas") | .count = 30 | .size = {"0": "256KiB", "0.5": "3MiB", "1": "40MiB"}),
     (select_group("files") | .count = 60 | .size = {"0": "16KiB", "0.5": "512KiB", "0.9": "8MiB", "1": "32MiB"}),
     (select_group("files-large") | .size = create_fixed_size("256MiB"))];
    [(select_group("volume") | .count = 8 | .dataSize = {"0": "1MiB", "0.5": "10MiB", "1": "48MiB"}),
     create_volumes("volume-large"; 1; "512MiB"; create_fixed_size("128MiB"))]);

def use_small_resources($repository_count; $volume_count; $size):
  replace_source([create_repositories("small"; $repository_count; $size)];
    [create_volumes("small-volume"; $volume_count; "1GiB"; {"0": "16KiB", "1": "128KiB"})]);

def use_volumes($volume_count; $large_size; $repository_count):
  replace_source([select_group("files") | .count = $repository_count | .size = {"0": "16KiB", "0.5": "512KiB", "1": "24MiB"}];
    [create_volumes("volume"; $volume_count; "256MiB"; {"0": "4MiB", "0.5": "40MiB", "1": "200MiB"}),
     create_volumes("volume-large"; 2; "2GiB"; create_fixed_size($large_size))]);

# The source has the full count of resources and the bytes of the fleet workload. The other namespaces
# get only the repositories that receive traffic; --empty-repositories adds the rest.
def add_full_count($destination_count):
  $full_scale[0] as $full
  | .repositories |= [$full.repositories[0], ($full.repositories[1] | .count = $destination_count * 200)] + map(select(.placement == "SOURCE"))
  | .volumes += [$full.volumes[0]];

def divide_source_counts($divisor):
  (.repositories, .volumes) |= map(if .placement == "SOURCE" then .count = (.count / $divisor | ceil) else . end);

def use_only($repositories; $volumes):
  .repositories = $repositories + [create_repositories("minimal"; 32; create_fixed_size("1KiB"))] | .volumes = $volumes;

# Rates are per second: pushes to each source, pushes to each other namespace, and a factor for the busy repository.
# At a factor of 1, its clones take about 30 MiB/s, which is too much for a slow link.
def full_traffic: {sourceRate: 400, otherRate: 100, busyFactor: 1, traffic: {}};
def short_traffic: {sourceRate: 200, otherRate: 50, busyFactor: 0.2, otherCount: 600, traffic: {warmupSeconds: 15, referenceSeconds: 8, probeCount: 2, gitClientCount: 1}};
def no_traffic:
  {sourceRate: 0, otherRate: 0, busyFactor: 0,
   traffic: {gitClientCount: 0, writtenVolumeCount: 0, probeCount: 0, warmupSeconds: 10, referenceSeconds: 10}};

def tiny_sizes: {"0": "1KiB", "0.5": "4KiB", "0.9": "16KiB", "0.99": "64KiB", "1": "1MiB"};

# Each case has options, traffic, and a workload whose traffic is replaced.
def list_cases($destination_count):
  $fleet[0] as $large | ($large | reduce_bytes) as $small
  | (full_traffic + {workload: $large}) as $full | (short_traffic + {workload: $small}) as $short
  | {
    "full-size": ($full + {options: "--empty-repositories 34800", otherRate: (3600 / $destination_count), needsRepositories: true,
      traffic: {warmupSeconds: 90}, workload: ($large | add_full_count($destination_count))}),
    "quarter-size": ($full + {workload: ($large | add_full_count($destination_count) | divide_source_counts(4))}),
    "uncapped": $full,
    "uncapped-short": $short,
    "slow-links": ($full + {options: "--link-rate 1gbit", busyFactor: 0.2}),
    "slow-links-short": ($short + {options: "--link-rate 200mbit"}),
    "slow-disk": ($full + {options: "--disk-rate 125"}),
    "slow-disk-short": ($short + {options: "--disk-rate 30 --disk-iops 3000"}),
    "small-resources": ($full + {options: "--disk-rate 125 --disk-iops 3000", sourceRate: 160,
      workload: ($large | use_small_resources(35000; 1500; {"0": "1KiB", "0.5": "16KiB", "0.9": "200KiB", "0.99": "2MiB", "1": "32MiB"}))}),
    "small-resources-short": ($short + {options: "--disk-rate 125 --disk-iops 3000", sourceRate: 100,
      workload: ($large | use_small_resources(4000; 170; tiny_sizes))}),
    "busy-volumes": ($full + {options: "--link-rate 1gbit,1gbit,500mbit", sourceRate: 160, busyFactor: 0.2,
      traffic: {writtenVolumeCount: 36, volumeWriteRate: 100}, workload: ($large | use_volumes(130; "640MiB"; 200))}),
    "busy-volumes-short": ($short * {options: "--link-rate 400mbit,400mbit,200mbit", sourceRate: 50,
      traffic: {writtenVolumeCount: 12, volumeWriteRate: 100}} + {workload: ($large | use_volumes(12; "128MiB"; 20))}),
    "distant": ($full + {options: "--round-trip 25"}),
    "distant-short": ($short + {options: "--round-trip 25"}),
    "slow-member": ($full + {options: "--slow-member --sweep-timeout 3m"}),
    "slow-member-short": ($short + {options: "--slow-member --sweep-timeout 1m"}),
    "full-source": ($full + {options: "--fill-source"}),
    "full-source-short": ($short + {options: "--fill-source"}),
    "four-drains": ($full + {options: "--link-rate 1gbit", busyFactor: 0.2, sourceCount: 4}),
    "four-drains-short": ($short + {options: "--link-rate 200mbit", sourceCount: 4}),
    "many-resources": ($full + {workload: ($large | use_small_resources(200000; 2000; tiny_sizes))}),
    "cost-packs": (no_traffic + {needsRepositories: true, workload: ($large | use_only([]; []))}),
    "cost-blobs": (no_traffic + {workload: ($large | use_only([select_group("files-large") | .count = 8 | .size = create_fixed_size("512MiB")]; []))}),
    "cost-volumes": (no_traffic + {workload: ($large | use_only([]; [create_volumes("volume"; 8; "512MiB"; create_fixed_size("512MiB"))]))}),
    "cost-tiny-repositories": (no_traffic + {workload: ($large | use_only([create_repositories("tiny"; 20000; create_fixed_size("4KiB")) | .refCount = 1]; []))}),
    "cost-tiny-volumes": (no_traffic + {workload: ($large | use_only([]; [create_volumes("tiny"; 5000; "16MiB"; create_fixed_size("64KiB"))]))})
  };

# Takes a case. Each source namespace gets the source's resources of the workload, and a busy repository.
def create_workload($source_count; $destination_count):
  . as $case | (.sourceRate * $source_count) as $source_rate | ($source_rate + .otherRate * $destination_count) as $push_rate
  | .workload
  | .traffic += {pushRate: $push_rate, sourceFraction: ($source_rate / ([$push_rate, 1] | max)), clonesPerPush: 0.05, volumeReadRate: 25}
      + $case.traffic
  | .traffic.writtenVolumeCount *= $source_count
  | if $case.busyFactor == 0 then . else
      .repositories += [create_repositories("busy"; 1; create_fixed_size("4MiB")) + {history: "DELTAS", refCount: 40}]
      | .traffic.busyRepositories = ({pushRate: 50, fetchRate: 200, cloneRate: 100} | map_values(. * $case.busyFactor) | .group = "busy")
    end
  | (.repositories, .volumes) |= map(if .placement == "SOURCE" then .count *= $source_count else .count = ($case.otherCount // .count) end);
