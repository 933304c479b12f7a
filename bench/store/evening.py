"""A night's folder as it is before its last files, made of hard links."""

import random
import shutil
from dataclasses import dataclass
from pathlib import Path

LATE_SHARE = 0.01


@dataclass
class Evening:
    """Of its late files, one replaces a wrong one. Another file is withdrawn."""

    night: Path
    folder: Path
    seed: int

    def late(self) -> list[Path]:
        events = sorted((self.night / "events").iterdir())
        return random.Random(self.seed).sample(events, max(2, round(len(events) * LATE_SHARE)))

    def place_of(self, file: Path) -> Path:
        return self.folder / file.relative_to(self.night)

    def withdrawn(self) -> Path:
        return self.place_of(self.late()[0]).with_stem("withdrawn")

    def begin(self) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)
        shutil.copytree(
            self.night, self.folder, copy_function=lambda old, new: Path(new).hardlink_to(old)
        )
        late = self.late()
        for file in late:
            self.place_of(file).unlink()
        self.withdrawn().hardlink_to(late[0])
        self.place_of(late[0]).hardlink_to(late[1])

    def end(self) -> None:
        late = self.late()
        self.withdrawn().unlink()
        self.place_of(late[0]).unlink()
        for file in late:
            self.place_of(file).hardlink_to(file)
