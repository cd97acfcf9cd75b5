#pragma once

#include "host/replicas/budget.h"

namespace farfence::channel {
struct Channel;
}

namespace farfence::host {

class AddressSpace;
class Fleet;
class FrameAccount;
class LinkScheduler;
class PagePolicy;
class Surroundings;
struct Replicas;
struct RunTerms;

// What a partition is given. All of it outlives the partition.
struct PartitionParts {
  Fleet& fleet;
  LinkScheduler& link;
  RunTerms& run;
  Replicas& replicas;
  channel::Channel& channel;
  AddressSpace& space;
  Surroundings& surroundings;
  FrameAccount& frames;
  PagePolicy& policy;
  Budget budget{Budget::kUsual};  // For each step of a call.
};

}  // namespace farfence::host
