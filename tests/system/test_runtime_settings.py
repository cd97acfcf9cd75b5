"""A JVM or Node has just the options that it has natively. Its user is told which would suit far memory."""

import subprocess

import pytest

from cgroups import MemoryCgroup, made_or_skipped
from local_cluster import Cluster

SIZES = """
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

public class Sizes {
  public static void main(String[] arguments) {
    var vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    for (String name : new String[] {"MaxNewSize", "MaxHeapSize", "UseZGC"}) System.out.println(vm.getVMOption(name));
    System.out.println(ManagementFactory.getRuntimeMXBean().getInputArguments());
    System.out.println(System.getenv("JAVA_TOOL_OPTIONS"));
  }
}
"""
FILES = {
    "Sizes.java": SIZES,
    "heap.options": "-Xmx300m\n",
    "heap.flags": "MaxHeapSize=314572800\n",
    "zgc.options": "-XX:+UseZGC -Xmx300m\n",
    "sizes.js": """console.log(require("v8").getHeapStatistics().heap_size_limit, process.execArgv,
                               process.env.NODE_OPTIONS, process.title, process.noDeprecation)""",
    "worker.js": """new (require("worker_threads").Worker)("./sizes.js", {
                        resourceLimits: {maxOldGenerationSizeMb: 40, maxYoungGenerationSizeMb: 24}})""",
    "snapshot.js": """require("v8").startupSnapshot.setDeserializeMainFunction(() => console.log("loaded"))""",
    "node.env": "NODE_OPTIONS=--title=mine --max-old-space-size=500\n",
    # As a tracing agent adds its own option.
    "agent.c": r"""
        #include <stdio.h>
        #include <stdlib.h>
        __attribute__((constructor)) static void add_option(void) {
          char both[4096];
          snprintf(both, sizeof both, "%s --no-deprecation", getenv("NODE_OPTIONS") ?: "");
          setenv("NODE_OPTIONS", both, 1);
        }""",
}
JAVA = "java -XX:ActiveProcessorCount=2"
HIDING = "`--runtime-settings off` hides this advice"


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("runtimes")
    for name, text in FILES.items():
        (folder / name).write_text(text)
    subprocess.run("javac Sizes.java && gcc -shared -fPIC -o agent.so agent.c", shell=True, cwd=folder, check=True)
    return folder


@pytest.fixture
def cgroup():
    with made_or_skipped(MemoryCgroup, 400) as made:
        yield made


@pytest.fixture(scope="module")
def cluster():
    with Cluster(cache="256M", donor_size="1G") as cluster:
        yield cluster


def run(words, folder, cgroup=None):
    result = subprocess.run(words, cwd=folder, preexec_fn=cgroup and cgroup.enter, capture_output=True,
                            text=True, timeout=120)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout, result.stderr


@pytest.mark.parametrize("script", [
    f"{JAVA} Sizes",
    f"{JAVA} -Xmx400m Sizes",
    f"{JAVA} @heap.options Sizes",
    f"{JAVA} -XX:VMOptionsFile=heap.options Sizes",
    f"{JAVA} -XX:Flags=heap.flags Sizes",
    f"JAVA_TOOL_OPTIONS=-Xmx400m {JAVA} Sizes",
    f"JDK_JAVA_OPTIONS=-Xms64m {JAVA} Sizes",
    f"_JAVA_OPTIONS=-Xmx8m {JAVA} -Xmx400m Sizes",
    "node sizes.js",
    "node --max-old-space-size=500 sizes.js",
    "NODE_OPTIONS=--title=mine node sizes.js",
    "node --env-file=node.env sizes.js",
    "node worker.js",
    "LD_PRELOAD=$LD_PRELOAD:./agent.so node sizes.js",
])
def test_a_service_in_a_cgroup_has_the_options_that_it_has_natively(cgroup, cluster, folder, script):
    words = ["sh", "-c", script]
    assert run(cluster.prefix(commit="touch", reserve="128M") + words, folder, cgroup) == run(words, folder, cgroup)


def test_node_loads_a_snapshot_that_was_built_natively(cluster, folder):
    node = ["node", "--snapshot-blob", "app.blob"]
    run([*node, "--build-snapshot", "snapshot.js"], folder)
    assert run(cluster.prefix(commit="touch", reserve="128M") + node, folder)[0] == "loaded\n"


@pytest.mark.parametrize("runtime, young, heap", [("java", "-Xmn12m", "-Xmx"),
                                                  ("node", "--max-semi-space-size=4", "--max-old-space-size")])
def test_its_user_is_told_what_to_set(cgroup, cluster, folder, runtime, young, heap):
    def advice(cgroup=None, **terms):
        return run(cluster.prefix(commit="touch", **terms) + ["env", runtime, "--version"], folder, cgroup)[1]

    assert f"give it {young};" in advice(reserve="128M")
    assert f"give it {young};" in advice(limit="128M", **{"class": "latency"})
    assert "give it" not in advice(limit="128M")
    assert f"without {heap}," in advice(cgroup)
    assert advice(cgroup, reserve="128M").count(HIDING) == 1
    assert advice(cgroup, reserve="128M", runtime_settings="off") == ""


@pytest.mark.parametrize("command", [
    f"{JAVA} -XX:+UseZGC -Xmx300m Sizes", f"{JAVA} @zgc.options Sizes", "javac -J-XX:+UseZGC -J-Xmx300m --version"])
def test_zgc_runs_and_its_user_is_told_that_its_heap_stays_local(cluster, folder, command):
    output, said = run(cluster.prefix(commit="touch") + command.split(), folder)
    assert output == run(command.split(), folder)[0]
    assert said.count("ZGC keeps its heap in shared memory") == 1


@pytest.mark.parametrize("heap", ["-Xmx31g", "-Xmx100g -XX:ObjectAlignmentInBytes=256"])
def test_no_other_collector_is_taken_for_it(cluster, folder, heap):
    prefix = cluster.prefix(commit="touch", runtime_settings="off")
    assert run(prefix + f"{JAVA} -Xms32m {heap} Sizes".split(), folder)[1] == ""
