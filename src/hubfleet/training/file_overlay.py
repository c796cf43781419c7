"""Lets a process read the user's files, but sends its changes to a temporary directory.

It replaces Python's file functions, since a peer may not mount a file system. Native code bypasses them, so the
working directory moves into the overlay too.
"""

import builtins
import contextlib
import gc
import io
import os
import posix
import shutil
import stat
import sys
from collections.abc import Callable
from pathlib import Path
from types import FunctionType
from typing import Any

MAX_FILE_COUNT = 8
"""Only the latest written files are kept, since each may be a model."""
_READING_FUNCTIONS = ("stat", "lstat", "access", "listdir", "scandir", "listxattr")
_IGNORED_FUNCTIONS = ("rmdir", "link", "symlink", "chmod", "chown", "utime", "truncate")
_NATIVE_WRITERS = (
    ("torch", "save", "f"),
    ("safetensors.numpy", "serialize_file", "filename"),
    ("safetensors.torch", "serialize_file", "filename"),
)
"""The module, the function, and the name of its second parameter, which is the path."""
_open, _open_descriptor, _stat, _mkdir, _unlink = io.open, os.open, os.stat, os.mkdir, os.unlink
_import = builtins.__import__
_PATH_TYPES = (str, bytes, os.PathLike)


def _has_type(path: str, file_type: int) -> bool:
    try:
        return stat.S_IFMT(_stat(path).st_mode) == file_type
    except OSError:
        return False


def _create_directories(path: str) -> None:
    for directory in (*reversed(Path(path).parents), Path(path)):
        with contextlib.suppress(FileExistsError):
            _mkdir(directory)


def _copy_file(source: str, destination: str) -> None:
    with _open(source, "rb") as reader, _open(destination, "wb") as writer:
        shutil.copyfileobj(reader, writer)


def _replace_references(replacements: dict[Callable[..., Any], Callable[..., Any]]) -> None:
    """Replace each key in modules, dictionaries and default arguments, where `from os import remove` has put it.

    posix and _io serve the import system. In a class, a replacement would become a method.
    """
    by_id = {id(original): replacement for original, replacement in replacements.items()}
    excluded_ids = {id(globals()), id(vars(posix)), id(vars(sys.modules["_io"]))}
    for item in gc.get_referrers(*replacements):
        if isinstance(item, dict) and id(item) not in excluded_ids and "__module__" not in item:
            item.update({key: by_id[id(value)] for key, value in list(item.items()) if id(value) in by_id})
    for item in gc.get_objects():
        if type(item) is FunctionType and not by_id.keys().isdisjoint(map(id, item.__defaults__ or ())):
            item.__defaults__ = tuple(by_id.get(id(value), value) for value in item.__defaults__ or ())


class FileOverlay:
    """The copy of a file has the same absolute path, below directory. A deletion affects only a copy."""

    def __init__(self, directory: str) -> None:
        self._directory = os.path.realpath(directory)
        self._copies: dict[str, None] = {}
        """In the order of their latest write."""
        self._unwrapped_writers = list(_NATIVE_WRITERS)

    def install(self) -> None:
        """This lasts until the process exits."""
        _create_directories(working_directory := self._directory + os.getcwd())
        os.chdir(working_directory)
        functions: dict[str, Callable[..., Any]] = {
            **{name: self._wrap_reader(getattr(os, name)) for name in _READING_FUNCTIONS},
            **dict.fromkeys(_IGNORED_FUNCTIONS, lambda *args, **kwargs: None),
            **dict.fromkeys(("rename", "replace"), self._rename_file),
            **dict.fromkeys(("remove", "unlink"), self._remove_file),
            "open": self._open_descriptor,
            "mkdir": lambda path, *args, **kwargs: _create_directories(self._get_paths(path)[1]),
        }
        _replace_references(
            {_open: self._open_file} | {getattr(os, name): functions[name] for name in functions}
        )
        self._wrap_imported_writers()
        builtins.__import__ = self._import_module

    def _import_module(self, *args: Any, **kwargs: Any) -> Any:
        module = _import(*args, **kwargs)
        self._wrap_imported_writers()
        return module

    def _wrap_imported_writers(self) -> None:
        for writer in list(self._unwrapped_writers):
            module_name, function_name, parameter_name = writer
            if function := getattr(sys.modules.get(module_name), "__dict__", {}).get(function_name):
                self._unwrapped_writers.remove(writer)
                _replace_references({function: self._wrap_writer(function, parameter_name)})

    def _get_paths(self, path: Any) -> tuple[str, str]:
        """Return the paths of the original and of its copy."""
        original = os.path.abspath(os.fsdecode(path)).removeprefix(self._directory)
        return original, self._directory + original

    def _resolve_read(self, path: Any) -> Any:
        if not isinstance(path, _PATH_TYPES):
            return path
        original, copy = self._get_paths(path)
        is_new_directory = _has_type(copy, stat.S_IFDIR) and not _has_type(original, stat.S_IFDIR)
        return copy if is_new_directory or _has_type(copy, stat.S_IFREG) else original

    def _resolve_write(self, path: Any, *, keeps_content: bool = False) -> Any:
        if not isinstance(path, _PATH_TYPES):
            return path
        original, copy = self._get_paths(path)
        _create_directories(os.path.dirname(copy))
        if keeps_content and _has_type(original, stat.S_IFREG) and not _has_type(copy, stat.S_IFREG):
            _copy_file(original, copy)
        self._copies.pop(copy, None)
        self._copies[copy] = None
        for oldest in list(self._copies)[:-MAX_FILE_COUNT]:
            self._copies.pop(oldest, None)
            with contextlib.suppress(OSError):
                _unlink(oldest)
        return copy

    def _open_file(self, file: Any, mode: str = "r", *args: Any, **kwargs: Any) -> Any:
        if set(mode) & set("wax+"):
            file = self._resolve_write(file, keeps_content=bool(set(mode) & set("ar")))
        else:
            file = self._resolve_read(file)
        return _open(file, mode, *args, **kwargs)

    def _open_descriptor(self, path: Any, flags: int, mode: int = 0o777, *, dir_fd: int | None = None) -> int:
        if flags & (os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC):
            path = self._resolve_write(path, keeps_content=not (flags & os.O_TRUNC and flags & os.O_CREAT))
        elif dir_fd is None:
            path = self._resolve_read(path)
        return _open_descriptor(path, flags, mode, dir_fd=dir_fd)

    def _remove_file(self, path: Any, *, dir_fd: int | None = None) -> None:
        if dir_fd is None:
            with contextlib.suppress(OSError):
                _unlink(self._get_paths(path)[1])

    def _rename_file(self, src: Any, dst: Any, **kwargs: Any) -> None:
        source = self._resolve_read(src)
        if _has_type(source, stat.S_IFREG) and source != (destination := self._resolve_write(dst)):
            _copy_file(source, destination)

    def _wrap_reader(self, function: Callable[..., Any]) -> Callable[..., Any]:
        def call_reader(path: Any = ".", *args: Any, **kwargs: Any) -> Any:
            is_relative_to_descriptor = kwargs.get("dir_fd") is not None
            return function(path if is_relative_to_descriptor else self._resolve_read(path), *args, **kwargs)

        return call_reader

    def _wrap_writer(self, function: Callable[..., Any], parameter_name: str) -> Callable[..., Any]:
        def call_writer(*args: Any, **kwargs: Any) -> Any:
            if parameter_name in kwargs:
                return function(
                    *args, **kwargs | {parameter_name: self._resolve_write(kwargs[parameter_name])}
                )
            return function(args[0], self._resolve_write(args[1]), *args[2:], **kwargs)

        return call_writer
