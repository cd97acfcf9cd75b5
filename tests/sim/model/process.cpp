#include "sim/model/process.h"

#include "sim/model/evictor.h"
#include "sim/model/program.h"

namespace farfence::sim {

Process::Process(Stage& shared, Promises& judge, NodeId on, std::string called,
                 std::shared_ptr<channel::RunSpec> of)
    : stage(shared),
      promises(judge),
      host(on),
      name(std::move(called)),
      run(std::move(of)),
      evictor(std::make_unique<Evictor>(*this)),
      program(std::make_unique<Program>(*this)) {}

Process::~Process() = default;

}  // namespace farfence::sim
