"""What some processes use of the processor, the memory and the disk, read from /proc."""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

LOOK_SECONDS = 0.1


@dataclass
class Usage:
    cpu_seconds: float = 0
    written_bytes: int = 0
    peak_scratch_bytes: int = 0
    peak_memory_bytes: int = 0  # the sum of each process's own peak, without coordinators


def processes_naming(folder: Path) -> list[Path]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if bytes(folder) + b"/" in (process / "cmdline").read_bytes():
                found.append(process)
    return found


def cpu_seconds(process: Path) -> float:
    fields = (process / "stat").read_bytes().rpartition(b")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def figure(file: Path, name: str) -> int:
    lines = file.read_text(encoding="utf-8").splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{name}:"))


def open_bytes(process: Path, part_of_name: str) -> int:
    """Open files count, since some scratch files have no name in any folder."""
    total = 0
    for descriptor in (process / "fd").iterdir():
        with suppress(OSError):
            if part_of_name in str(descriptor.readlink()):
                total += descriptor.stat().st_blocks * 512
    return total


@contextmanager
def watched(processes: list[Path], scratch: str) -> Iterator[Usage]:
    """The usage is complete after the block. Scratch is the files with that text in their path."""
    usage = Usage()
    done = threading.Event()
    workers = [
        each for each in processes if b"\0coordinator\0" not in (each / "cmdline").read_bytes()
    ]

    def spent(process: Path) -> Usage:
        if process not in workers:
            return Usage(cpu_seconds(process))
        return Usage(
            cpu_seconds(process),
            figure(process / "io", "write_bytes"),
            open_bytes(process, scratch),
            figure(process / "status", "VmHWM") * 1024,
        )

    def note() -> None:
        for process in processes:
            with suppress(OSError, StopIteration):  # one that has ended keeps its last figures
                last[process] = spent(process)
        held = sum(each.peak_scratch_bytes for each in last.values())
        usage.peak_scratch_bytes = max(usage.peak_scratch_bytes, held)

    def look() -> None:
        while not done.wait(LOOK_SECONDS):
            note()

    for worker in workers:
        (worker / "clear_refs").write_text("5", encoding="utf-8")  # starts its peak of memory anew
    first = {process: spent(process) for process in processes}
    last = dict(first)
    looker = threading.Thread(target=look)
    looker.start()
    try:
        yield usage
    finally:
        done.set()
        looker.join()
    note()
    for process in processes:
        usage.cpu_seconds += last[process].cpu_seconds - first[process].cpu_seconds
        usage.written_bytes += last[process].written_bytes - first[process].written_bytes
        usage.peak_memory_bytes += last[process].peak_memory_bytes
