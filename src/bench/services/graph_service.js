// The service that graph_service.h describes, on Node's event loop. It needs --expose-gc.
'use strict';
const net = require('node:net');
const readline = require('node:readline');

const vertices = new Map();

const find = (id) => vertices.get(Number(id));

// A word is a slice of the input that it came in, and would keep all of that alive.
const copy = (word) => Buffer.from(word, 'latin1').toString('latin1');

function walk(start, from, fan, next) {
  const found = [start.post.text];
  for (const neighbour of start.edges.slice(from, from + fan)) {
    found.push(neighbour.name);
    for (let j = 0; j < next && j < neighbour.edges.length; j++) found.push(neighbour.edges[j].name);
  }
  return found.join(' ') + '\n';
}

function answer([verb, id, ...rest]) {
  switch (verb) {
    case 'walk':
      return walk(find(id), ...rest.map(Number));
    case 'collect':
      global.gc();
      return `${vertices.size}\n`;
    case 'add':
      vertices.set(Number(id), {name: copy(rest[0]), post: null, edges: null});
      break;
    case 'post':
      find(id).post = {text: copy(rest[0])};
      break;
    case 'link':
      find(id).edges = rest.map(find);
  }
  return '';
}

net.createServer((connection) => {
  readline.createInterface({input: connection}).on('line', (line) => {
    const reply = answer(line.split(' '));
    if (reply) connection.write(reply);
  });
}).listen(process.argv[2]);
