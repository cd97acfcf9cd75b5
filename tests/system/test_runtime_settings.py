"""A JVM or Node is given settings that suit far memory, where its user has set none."""

import json
import os
import subprocess

import pytest

from cgroups import MemoryCgroup, made_or_skipped
from local_cluster import MiB

SIZES = """
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

public class Sizes {
  public static void main(String[] arguments) {
    var vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    System.out.printf("{\\"young\\": %s, \\"heap\\": %s, \\"inherited\\": \\"%s\\"}",
                      vm.getVMOption("MaxNewSize").getValue(), vm.getVMOption("MaxHeapSize").getValue(),
                      System.getenv("JAVA_TOOL_OPTIONS"));
  }
}
"""
NODE = ["node", "-e", """console.log(JSON.stringify({
    heap: v8.getHeapStatistics().heap_size_limit, inherited: process.env.NODE_OPTIONS, title: process.title}))"""]
NOTICE = "--runtime-settings off"


@pytest.fixture(scope="module")
def java(tmp_path_factory):
    folder = tmp_path_factory.mktemp("java")
    (folder / "Sizes.java").write_text(SIZES)
    subprocess.run(["javac", folder / "Sizes.java"], check=True)
    return lambda *options: ["java", "-XX:ActiveProcessorCount=2", *options, "-cp", str(folder), "Sizes"]


@pytest.fixture
def cgroup():
    with made_or_skipped(MemoryCgroup, 400) as made:
        yield made


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(cache="256M", donor_size="1G")


def sizes_under(cluster, command, variables={}, cgroup=None, **terms):
    """Also returns what was said on standard error."""
    result = subprocess.run([*map(str, cluster.prefix(commit="touch", **terms)), *command], env=os.environ | variables,
                            preexec_fn=cgroup and cgroup.enter, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout), result.stderr


def test_a_jvm_behind_a_script_gets_a_young_generation_that_fits(cluster, java):
    script = ["sh", "-c", '"$@"', "sh"]
    sizes, said = sizes_under(cluster, script + java(), {"JAVA_TOOL_OPTIONS": "-Xmx400m"}, reserve="160M")
    assert sizes == {"young": 16 * MiB, "heap": 400 * MiB, "inherited": "-Xmx400m"}
    assert said.count(NOTICE) == 1 and "-Xmn16m" in said


@pytest.mark.parametrize("options, terms", [(["-Xmn40m"], {}), ([], {"runtime_settings": "off"})])
def test_a_jvms_user_has_the_last_word(cluster, java, options, terms):
    sizes, said = sizes_under(cluster, java("-Xmx400m", *options), reserve="160M", **terms)
    assert sizes["young"] >= 40 * MiB and said == ""


@pytest.mark.parametrize("padding", [0, 300])
def test_node_gets_a_young_generation_that_fits_and_keeps_its_users_options(cluster, padding):
    variables = {"NODE_OPTIONS": "--title=mine" + " " * padding + " --max-old-space-size=500"}
    sizes, said = sizes_under(cluster, NODE, variables, reserve="128M")
    assert sizes == {"heap": (500 + 3 * 4) * MiB, "inherited": variables["NODE_OPTIONS"], "title": "mine"}
    assert said.count(NOTICE) == 1


def test_no_runtime_sizes_its_heap_by_the_cgroup(cgroup, cluster, java):
    for command in java(), NODE:
        assert sizes_under(cluster, command, cgroup=cgroup)[0]["heap"] > 512 * MiB
        assert sizes_under(cluster, command, cgroup=cgroup, runtime_settings="off")[0]["heap"] < 512 * MiB


def test_zgc_runs_and_its_user_is_told_that_its_heap_stays_local(cluster, java):
    sizes, said = sizes_under(cluster, java("-XX:+UseZGC", "-Xmx400m"), reserve="160M")
    assert sizes["heap"] == 400 * MiB and "ZGC keeps its heap in shared memory" in said
