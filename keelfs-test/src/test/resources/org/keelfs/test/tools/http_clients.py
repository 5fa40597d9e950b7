"""Uses the gateway on the port in argv[1] with hdfs, fsspec and samtools, until the file named by argv[2] exists."""

import itertools
import os
import random
import subprocess
import sys

import fsspec
import hdfs

port, stop_file = int(sys.argv[1]), sys.argv[2]
url = f"http://127.0.0.1:{port}"
client = hdfs.InsecureClient(url, user="ana")
file_system = fsspec.filesystem("webhdfs", host="127.0.0.1", port=port, user="ana")
file_system.tempdir = "/user/ana/pending"
generator = random.Random(1)


def view_region(source, region):
    return subprocess.check_output(["samtools", "view", source, region])


def assert_raises(expected_type, function, *arguments):
    try:
        function(*arguments)
    except expected_type:
        return
    raise AssertionError(f"{function.__name__}{arguments} did not raise {expected_type.__name__}")


def write_in_transaction(path):
    with file_system.transaction:
        file_system.pipe_file(path, b"new")


def delete_before_transfer(location):
    """fsspec passes each URL to this function, which therefore runs between the two requests of a read."""
    if "data=true" in location:
        client.delete("failed/source")
    return location


assert client.delete("failed/absent") is False
client.write("failed/source", b"new")
client.write("failed/target", b"old")
source, target, orphan = (f"/user/ana/failed/{name}" for name in ("source", "target", "absent/target"))
assert_raises(RuntimeError, file_system.mv, source, target)
assert_raises(FileNotFoundError, file_system.mv, source, orphan)
assert_raises(RuntimeError, file_system.cp, source, target)
assert_raises(RuntimeError, write_in_transaction, target)
assert_raises(FileNotFoundError, write_in_transaction, orphan)
assert file_system.cat_file(target) == b"old"
assert client.list("failed") == ["source", "target"]
racing_file_system = fsspec.filesystem("webhdfs", host="127.0.0.1", port=port, user="ana", data_proxy=delete_before_transfer)
assert_raises(OSError, racing_file_system.cat_file, source)

records = "".join(
    f"r{index}\t0\tchr1\t{1 + 10 * index}\t60\t50M\t*\t0\t0\t{''.join(generator.choices('ACGT', k=50))}\t*\n"
    for index in range(50_000)
)
subprocess.run(["samtools", "view", "-o", "local.bam"], input="@SQ\tSN:chr1\tLN:600000\n" + records, text=True, check=True)
subprocess.run(["samtools", "index", "local.bam"], check=True)
client.upload("reads.bam", "local.bam")
client.upload("reads.bam.bai", "local.bam.bai")

for round_index in itertools.count():
    last_round = os.path.exists(stop_file)
    data = generator.randbytes(generator.randrange(1000, 3 << 20))
    client.write("first", data, overwrite=True)
    client.write("first", b"tail", append=True)
    assert file_system.cat_file("/user/ana/first") == data + b"tail"
    file_system.pipe_file("/user/ana/second", data)
    with client.read("second", offset=100, length=500) as reader:
        assert reader.read() == data[100:600]
    with fsspec.open(f"{url}/files/user/ana/second?user.name=ana") as reader:
        reader.seek(900)
        assert reader.read(100) == data[900:1000]
    assert {"first", "second"} <= set(client.list("."))
    file_system.rm("/user/ana/second")
    assert client.status("second", strict=False) is None
    start = generator.randrange(1, 490_000)
    region = f"chr1:{start}-{start + 5000}"
    expected = view_region("local.bam", region)
    assert expected and view_region(f"http://ana@127.0.0.1:{port}/files/user/ana/reads.bam", region) == expected
    print(f"finished round {round_index}", flush=True)
    if last_round:
        break
