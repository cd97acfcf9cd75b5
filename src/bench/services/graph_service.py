"""The service that graph_service.h describes, on asyncio's event loop."""

import asyncio
import gc
import sys
from dataclasses import dataclass, field


@dataclass
class Post:
    text: str


@dataclass
class Vertex:
    name: str
    post: Post = field(init=False)
    edges: list["Vertex"] = field(init=False)


vertices: dict[int, Vertex] = {}


def walk(start: Vertex, first: int, fan: int, onward: int) -> str:
    found = [start.post.text]
    for neighbour in start.edges[first:first + fan]:
        found.append(neighbour.name)
        found += [further.name for further in neighbour.edges[:onward]]
    return " ".join(found) + "\n"


def answer(words: list[str]) -> str:
    match words:
        case ["walk", vertex, first, fan, onward]:
            return walk(vertices[int(vertex)], int(first), int(fan), int(onward))
        case ["collect"]:
            gc.collect()
            return f"{len(vertices)}\n"
        case ["add", vertex, name]:
            vertices[int(vertex)] = Vertex(name)
        case ["post", vertex, text]:
            vertices[int(vertex)].post = Post(text)
        case ["link", vertex, *others]:
            vertices[int(vertex)].edges = [vertices[int(other)] for other in others]
    return ""


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    async for line in reader:
        writer.write(answer(line.decode().split()).encode())
    writer.close()


async def main() -> None:
    server = await asyncio.start_unix_server(serve, sys.argv[1])
    await server.serve_forever()


asyncio.run(main())
