import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import PROJECT_DIRECTORY, LocalCluster


def run_pip(command: str, *arguments: str | Path) -> None:
    options = ["--quiet", "--no-index", "--no-build-isolation", "--no-cache-dir", "--no-deps"]
    subprocess.run([sys.executable, "-m", "pip", command, *options, *arguments], check=True)


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_package_runs_the_documented_example(source: str, tmp_path: Path, cluster: LocalCluster) -> None:
    repository = tmp_path / "repository"
    shutil.copytree(PROJECT_DIRECTORY / "python", repository / "python", ignore=shutil.ignore_patterns("*cache*"))
    if source == "wheel":
        run_pip("wheel", "--wheel-dir", tmp_path, repository / "python")
        requirement = str(next(tmp_path.glob("varve-*-py3-none-any.whl")))
    else:
        for command in ("init", "add .", "-c user.name=Test -c user.email=test@localhost commit --message=Test"):
            subprocess.run(["git", *command.split()], cwd=repository, check=True)
        requirement = f"varve @ git+{repository.as_uri()}#subdirectory=python"
    run_pip("install", "--target", tmp_path / "packages", requirement)
    example = (PROJECT_DIRECTORY / "docs/python.md").read_text().split("```python")[1].split("```")[0]

    output = subprocess.check_output(
        [sys.executable, "-c", example.replace("acme", source)],
        env=os.environ | {"PYTHONPATH": str(tmp_path / "packages"), "VARVE_ENDPOINTS": cluster.endpoints},
        stderr=subprocess.STDOUT,
        text=True,
    )

    assert output == "1 False\n1 True\n[{'city': 'Lima'}]\n"
